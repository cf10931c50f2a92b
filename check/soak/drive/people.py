"""Changes to accounts, each repeated until it is done, as a careful user would."""

from __future__ import annotations

import random
import shutil
import signal
import time

from check.record import Line, Ran
from check.soak.drive import files, load
from check.soak.drive.home import Home
from check.soak.drive.world import Person, World, must, persist, succeed

PATIENCE = 75
CHURN = ["devices", "race", "recover", "lone_survivor", "delete_cache", "kill_client"]
CHURN += ["policy", "contacts", "block", "pause_client"]


def sign_up(world: World, name: str, role: str, fronted: bool | None = None) -> Person:
    home = world.home(name, role, fronted)
    row = must(lambda: home.run("signup", name, *home.joining))
    home.id = row["device"]
    return Person(name, row["shares"], [home])


def signed(signers: list[Home], args: list[str], about: Line) -> Ran:
    """Makes a change on the first home, with the others' signatures if it needs them."""
    result = signers[0].run(*args, **about)
    for other in signers[1:]:
        if result.last.get("status") == "pending":
            vote = other.run("proposal", "sign", result.last["proposal"], **about)
            # A device that was linked since a restore may have no vote.
            result = result if vote.code == 3 else vote
    return result


def change(signers: list[Home], *args: str, **about: object) -> bool:
    def has_ended(result: Ran) -> bool:
        return result.last.get("status") in ("done", "confirmed", "pending")

    last = persist(lambda: signed(signers, list(args), about), has_ended, PATIENCE).last
    return last.get("status") in ("done", "confirmed")


def link(world: World, person: Person, role: str, signers: list[Home]) -> Home | None:
    home = world.home(person.name, role)
    args = ["link", person.name, "--no-wait", *home.joining]

    def attempt() -> Ran:
        offer = home.run(*args)  # Repeating it keeps the code, and posts the offer again.
        home.id = offer.last.get("device", home.id)
        if offer.code or "code" not in offer.last:
            return offer
        return signed(signers, ["device", "approve", offer.last["code"]], {"adds": home.name})

    def done(result: Ran) -> bool:
        is_full = "already has 12" in result.stderr
        return result.last.get("status") in ("done", "pending") or joined(result) or is_full

    def joined(result: Ran) -> bool:
        return result.last.get("event") == "linked" or "already belongs" in result.stderr

    result = persist(attempt, done, PATIENCE)
    if result.last.get("status") != "done" and not joined(result):
        return None
    person.homes = [*person.homes, home]
    load.begin(world, home)
    return home


def put_out(world: World, person: Person, victims: list[Home]) -> None:
    """The victims keep their load for a moment, and from then on belong to a thief."""
    person.homes = [home for home in person.homes if home not in victims]

    def later(home: Home) -> None:
        home.retired.wait(3)
        home.retire()
        world.thieves.append(home)

    for victim in victims:
        world.spawn(later, victim)


def remove(world: World, person: Person, victims: list[Home], signers: list[Home]) -> bool:
    names, ids = [home.name for home in victims], [home.id for home in victims]
    done = change(signers, "device", "remove", *ids, removes=names)
    put_out(world, person, victims)
    return done


def recover(world: World, person: Person, role: str) -> Home | None:
    home, old = world.home(person.name, role), person.homes
    shares = "\n".join(world.dice(home.name).sample(person.shares, 2))
    names = [other.name for other in world.homes if other.account == person.name and other != home]
    about: Line = {"stdin": shares, "removes": names, "adds": home.name}
    args = ["recover", *home.joining]
    result = persist(
        lambda: home.run(*args, **about), lambda r: r.last.get("status") == "confirmed", PATIENCE
    )
    if "device" not in result.last:
        return None
    home.id, person.homes = result.last["device"], [home, *old]
    put_out(world, person, old)
    load.begin(world, home)
    return home


def delete_cache(world: World, home: Home) -> None:
    with home.gate.alone():
        if (home.path / "cache").exists():
            shutil.rmtree(home.path / "cache")
            world.recorder.note("cache_deleted", home=home.name)


def set_standing(person: Person, dice: random.Random, *args: str, **about: object) -> None:
    succeed(lambda: dice.choice(person.homes).run(*args, **about), PATIENCE)


def change_standing(world: World, person: Person, kind: str, dice: random.Random) -> None:
    """Each person blocks and unblocks one other, and adds and forgets the rest as contacts."""
    names = list(world.people)
    foe = names[(names.index(person.name) + 2) % len(names)]
    if kind == "block":
        set_standing(person, dice, "unblock" if person.blocks else "block", foe, name=foe)
        person.blocks = "" if person.blocks else foe
    else:
        friend = dice.choice([name for name in names if name not in (foe, person.name)])
        verb = dice.choice(["add", "add", "remove"])
        set_standing(person, dice, "contact", verb, friend, name=friend)


def disturb(home: Home, kind: str, dice: random.Random) -> None:
    """Kills or pauses the oldest process on a home, which is its owner, or all of them."""
    running = sorted(home.running.copy(), key=lambda process: process.number)
    victims = running[: dice.choice([1, 1, len(running)])]
    for process in victims:
        if kind == "kill_client":
            process.tell(signal.SIGKILL)
        else:
            process.process.send_signal(signal.SIGSTOP)
    if kind == "pause_client":
        home.setting.record.note(
            "paused", home=home.name, calls=[process.number for process in victims]
        )
        time.sleep(dice.uniform(0.5, 5))
        for process in victims:
            process.process.send_signal(signal.SIGCONT)


def grow(world: World, person: Person, dice: random.Random, signers: list[Home]) -> None:
    has_live = any(home.role != "visitor" for home in person.homes)
    role = dice.choice(["visitor", "visitor", "live", "bot"] if has_live else ["live"])
    person.is_stuck = not link(world, person, role, signers)


def lose(world: World, person: Person, kind: str, dice: random.Random) -> None:
    """The changes that take something away."""
    homes = dice.sample(person.homes, len(person.homes))
    if kind == "delete_cache":
        delete_cache(world, homes[0])
    elif kind == "recover":
        recover(world, person, "live")
    elif kind == "lone_survivor" and len(homes) > 1:
        remove(world, person, homes[1:], homes)
        world.recorder.note("survivor", home=homes[0].name)
    elif kind == "race" and len(homes) > 2:
        adding = world.spawn(grow, world, person, dice, [homes[1], homes[2]])
        time.sleep(dice.uniform(0, 0.25))
        world.recorder.note("race", account=person.name)
        remove(world, person, homes[:1], homes[:0:-1])
        adding.join()
    elif kind == "devices" and len(homes) > 2:
        if dice.random() < 0.4:  # This one never hears of its removal before it is confirmed.
            homes[0].retire()
        remove(world, person, homes[:1], homes[1:])


def churn(world: World, person: Person) -> None:
    dice = world.dice("churn", person.name)
    weights = {
        "devices": 8,
        "race": 3,
        "recover": 1,
        "lone_survivor": 1,
        "contacts": 2,
        "policy": 2,
    }
    kinds = [kind for kind in CHURN if kind in world.faults for _ in range(weights.get(kind, 3))]
    pause = dice.choice([5, 10, 20])
    while kinds and not world.ending.wait(dice.uniform(0.5, pause)):
        with person.lock:
            kind, homes = dice.choice(kinds), dice.sample(person.homes, len(person.homes))
            if person.is_stuck and "recover" in world.faults and not world.losses.wanted:
                with world.losses.shared():
                    person.is_stuck = not recover(world, person, "live")
            elif len(homes) < 3:
                grow(world, person, dice, homes)
            elif kind in ("kill_client", "pause_client"):
                disturb(homes[0], kind, dice)
            elif kind == "policy":  # With 2, a removal is `pending` until another device signs.
                change(homes, "policy", "set", "--revoke", dice.choice("12"))
            elif kind in ("block", "contacts"):
                change_standing(world, person, kind, dice)
            elif kind == "devices" and dice.random() < 0.3:
                homes[0].run("rotate")
            elif kind == "devices" and len(homes) < 5 and dice.random() < 0.5:
                grow(world, person, dice, homes)
            elif not world.losses.wanted:
                with world.losses.shared():
                    lose(world, person, kind, dice)


def steal(world: World, home: Home, dice: random.Random) -> None:
    """A removed device tries to write and to read, sometimes with a fresh cache."""
    chat = world.groups[0].id if home.account in world.people else f"@{home.account}"
    if dice.random() < 0.3:
        delete_cache(world, home)
    home.send(chat, world.text(), timeout=3)
    home.run("sync", timeout=3)
    home.run("history", chat, "--last", "5", chat=chat, last=5, timeout=3)
    for _, where, message in [file for file in world.files if file[0] == home.account][-1:]:
        files.fetch(world, home, where, message)


def thieves(world: World) -> None:
    dice, tried = world.dice("thieves"), 0
    while not world.ending.wait(1):
        if tried < len(world.thieves):
            steal(world, world.thieves[tried], dice)
            tried += 1
        elif world.thieves and dice.random() < 0.3:
            steal(world, dice.choice(world.thieves), dice)
