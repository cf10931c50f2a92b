"""Admins who act at the same time, and a member who will not take removal for an answer."""

import random
import signal
import time
from collections.abc import Callable
from functools import partial

from check.soak.drive import files, groups, people
from check.soak.drive.faults import Fault
from check.soak.drive.home import Home
from check.soak.drive.stories import cast, second_device
from check.soak.drive.world import World, each, must, succeed


def crossed_admins(world: World, dice: random.Random) -> None:
    """An admin is removed while it adds someone, and a third admin removes someone else."""
    ada, bo, cy, di, ed = cast(world, "ada", "bo", "cy", "di", "ed")
    group = groups.create(ada, [bo.name, cy.name, di.name])
    groups.insist(ada, "admin add", group, bo.name, dice)
    groups.insist(bo, "admin add", group, cy.name, dice)
    groups.act(cy.homes[0], "remove", group.id, bo.name, forbidden=True)
    groups.act(di.homes[0], "add", group.id, ed.name, forbidden=True)
    at_once: list[Callable[[], object]] = [
        partial(groups.insist, ada, "remove", group, bo.name, dice),
        partial(groups.insist, cy, "remove", group, di.name, dice),
        partial(groups.act, bo.homes[0], "add", group.id, ed.name),
        partial(groups.act, cy.homes[0], "rename", group.id, cy.name),
    ]
    each(lambda act: act(), at_once)
    groups.resign(ada, "hand-over", group, cy.name)
    groups.act(ada.homes[0], "add", group.id, bo.name, forbidden=True)
    groups.resign(cy, "leave", group, cy.name, heir=ada.name)
    groups.insist(ada, "add", group, di.name, dice)
    each(lambda person: person.homes[0].send(group.id, world.text()), [ada, bo, cy, di, ed])


def removed_member(world: World, dice: random.Random) -> None:
    """A removed admin tries every command, on an unaware, a rebuilt and a recovered device."""
    ada, bo, cy = cast(world, "ada", "bo", "cy")
    group = groups.create(ada, [bo.name, cy.name])
    chat, writer = group.id, bo.homes[0]
    groups.insist(ada, "admin add", group, cy.name, dice)
    own = must(lambda: files.send(world, cy.homes[0], chat, 300))["id"]
    unaware, rebuilt = cy.homes[0], second_device(world, cy)
    groups.insist(ada, "remove", group, cy.name, dice)
    later = must(lambda: files.send(world, writer, chat, files.PIECE + 1))["id"]

    def amend(home: Home, verb: str, *text: str) -> None:
        home.run(verb, chat, own, *text, chat=chat, target=own, text="".join(text))

    def intrude(home: Home) -> None:
        writer.send(chat, text := world.text())
        word = text.split()[1]
        tries: list[Callable[[], object]] = [
            partial(home.send, chat, world.text()),
            partial(files.send, world, home, chat, 300),
            partial(files.fetch, world, home, chat, later),
            partial(amend, home, "reply", world.text()),
            partial(amend, home, "edit", world.text()),
            partial(amend, home, "react", "👍"),
            partial(amend, home, "delete"),
            partial(groups.act, home, "add", chat, cy.name, forbidden=True),
            partial(groups.act, home, "remove", chat, bo.name, forbidden=True),
            partial(home.run, "sync"),
            partial(home.run, "search", word, word=word),
            partial(home.run, "history", chat, "--last", "30", chat=chat, last=30),
        ]
        for attempt in dice.sample(tries, len(tries)):
            attempt()
        forwarded = home.run("forward", chat, own, "--to", chat).code == 0
        world.recorder.expect("G1: a past member forwards nothing to the group", forwarded, False)

    intrude(unaware)
    people.delete_cache(world, rebuilt)
    intrude(rebuilt)
    if recovered := people.recover(world, cy, "staged"):
        intrude(recovered)


def removed_listener(world: World, dice: random.Random) -> None:
    """All members follow a group's typing and receipts. One is removed, and goes on."""
    ada, *others = everyone = cast(world, "ada", "bo", "cy")
    group, homes = groups.create(ada, [p.name for p in others]), [p.homes[0] for p in everyone]

    def chatter() -> None:
        each(lambda home: home.send(group.id, world.text()), homes)
        each(lambda home: home.run("read", group.id), homes)
        each(lambda home: home.run("typing", group.id, chat=group.id), homes)
        time.sleep(1)

    each(lambda home: succeed(lambda: home.run("sync")), homes)
    listeners = [home.start("receipts", group.id, "--follow", chat=group.id) for home in homes]
    chatter()
    groups.insist(ada, "remove", group, others[-1].name, dice)
    chatter()
    for listener in listeners:
        listener.tell(signal.SIGKILL)
        listener.wait()


STORIES: dict[str, Fault] = {
    story.__name__: story for story in (crossed_admins, removed_member, removed_listener)
}
