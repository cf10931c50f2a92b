"""Changes to groups by their several admins, and attempts by those who lack the right."""

import random

from check.drive.device import WORD
from check.record import Line, Ran
from check.soak.drive.home import Home
from check.soak.drive.people import PATIENCE
from check.soak.drive.world import Group, Person, World, must, succeed


def create(admin: Person, others: list[str]) -> Group:
    names = [admin.name, *others]
    args = ["group", "create", f"{WORD} group", *(f"@{name}" for name in others)]
    row = must(lambda: admin.homes[0].run(*args, members=names))
    return Group(row["chat"], admin.name, set(names), names)


def act(home: Home, verb: str, chat: str, name: str, **more: object) -> Ran:
    """One try of `group VERB`. For `leave`, the name is the account's own."""
    about: Line = {"act": verb, "chat": chat, "name": name, **more}
    whom = {"leave": [], "rename": [f"{WORD} {name}"]}.get(verb, [f"@{name}"])
    return home.run("group", *verb.split(), chat, *whom, **about)


def insist(by: Person, verb: str, group: Group, name: str, dice: random.Random) -> None:
    succeed(lambda: act(dice.choice(by.homes), verb, group.id, name), PATIENCE)


def resign(by: Person, verb: str, group: Group, name: str, **more: object) -> None:
    """The senior admin's only device gives up its post at once, which takes the shares."""
    home, shares = by.homes[0], "\n".join(by.shares[:2])

    def attempt() -> Ran:
        ran = act(home, verb, group.id, name, **more)
        if ran.code == 5:
            home.run("shares", "use", stdin=shares)
        return ran

    succeed(attempt, PATIENCE)


def senior_to(world: World, group: Group, name: str, dice: random.Random) -> Person:
    """An admin who may do anything to this account."""
    admins = [group.admin, *group.juniors, name]
    return world.people[dice.choice(admins[: admins.index(name)])]


def give(world: World, group: Group, name: str, dice: random.Random) -> None:
    verb = dice.choice(["admin add", "admin add", "rename"]) if name in group.members else "add"
    insist(senior_to(world, group, name, dice), verb, group, name, dice)
    group.members = group.members | {name}
    if verb == "admin add" and name not in group.juniors:
        group.juniors.append(name)


def take(world: World, group: Group, name: str, dice: random.Random) -> None:
    verb = dice.choice(["leave", "leave", "remove", *["admin remove"] * (name in group.juniors)])
    if verb != "leave":
        insist(senior_to(world, group, name, dice), verb, group, name, dice)
    elif act(dice.choice(world.people[name].homes), verb, group.id, name).code != 0:
        # Whether or not the leaving was saved, this ends the doubt.
        insist(senior_to(world, group, name, dice), "remove", group, name, dice)
    group.juniors = [junior for junior in group.juniors if junior != name]
    if verb != "admin remove":
        group.members = group.members - {name}


def overreach(home: Home, group: Group, dice: random.Random) -> None:
    """Anyone tries to put the founder out, and one who is no admin tries to act as one."""
    tries = [("remove", group.admin), ("admin remove", group.admin)]
    if home.account not in group.juniors:
        tries += [("admin add", home.account), ("rename", "usurped")]
        tries += [("add", name) for name in group.invited if name not in group.members]
    verb, name = dice.choice(tries)
    act(home, verb, group.id, name, forbidden=True, timeout=3)


def churn(world: World) -> None:
    dice = world.dice("groups")
    while "groups" in world.faults and not world.ending.wait(dice.uniform(0.3, 3)):
        group = dice.choice(world.groups[1:])
        name = dice.choice(group.invited[1:])
        roll = dice.random() if "admins" in world.faults else 1
        if name not in group.members or roll < 0.35:
            give(world, group, name, dice)
        elif not world.losses.wanted:
            with world.losses.shared():
                if roll > 0.5:
                    take(world, group, name, dice)
                if roll < 0.7:
                    overreach(dice.choice(world.people[name].homes), group, dice)
