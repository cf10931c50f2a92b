"""Faults that need devices and nodes to act in a certain order, while the load goes on."""

from __future__ import annotations

import contextlib
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator

from check.drive.cluster import kill_together
from check.drive.follower import Follower
from check.record import Line, now
from check.soak.drive import files, groups, people
from check.soak.drive.cluster import SetupError
from check.soak.drive.faults import Fault, harm, some, tell
from check.soak.drive.home import Home
from check.soak.drive.world import Person, World, each, must, succeed

FOLLOWER_LAG_S = 2
"""What a following backup may lack (N3)."""
HELD = 4
"""The exit code of a `sync` that can't show some messages yet."""


@contextlib.contextmanager
def backed_up(world: World, name: str, follow: bool) -> Iterator[Callable[[], None]]:
    """Takes a backup, and gives the function that restores it. Then all devices connect."""
    cluster, folder = world.cluster, world.cluster.folder / "backup"
    shutil.rmtree(folder, ignore_errors=True)
    bucket = cluster.bucket  # If there is one, the backup is there already.
    facts: Line = {"since": now(), "follow": follow or bool(bucket), "restore": True}
    follower = Follower(cluster, folder)
    with contextlib.ExitStack() as outage:
        outage.callback(follower.kill)
        if follow and not bucket:
            follower.start()
        elif not bucket:
            cluster.operate("backup", str(folder)).check_returncode()
        time.sleep(5)

        def lose_and_restore() -> None:
            outage.enter_context(harm(world, name))
            if facts["follow"]:
                facts["since"] = now() - FOLLOWER_LAG_S
            for node in cluster.nodes:
                node.kill()
            facts["until"] = now()
            follower.kill()
            cluster.restore(bucket.url if bucket else folder, facts["since"])

        yield lose_and_restore
        # The manual asks users to connect all devices. Twice, as they depend on each other.
        for _ in range(2):
            each(look_in, [home for person in world.everyone() for home in person.homes])
        world.recorder.note("loss", **facts)


def look_in(home: Home) -> None:
    if home.role in ("live", "bot"):
        time.sleep(1)
        home.run("status")
    else:
        with home.reading:
            succeed(lambda: home.run("sync"), 15)


def cast(world: World, *names: str) -> list[Person]:
    """New accounts that do only what a story has them do."""
    number = len(world.extras)
    extras = [people.sign_up(world, f"{name}{number}", "staged") for name in names]
    world.extras += extras
    return extras


def second_device(world: World, person: Person) -> Home:
    if not (home := people.link(world, person, "staged", person.homes)):
        raise SetupError("a device could not be linked")
    succeed(lambda: home.run("sync"))
    return home


def restore(world: World, dice: random.Random) -> None:
    """Between backup and restore come messages, links, joinings and blocks, but no removal."""
    follow = dice.random() < 0.5
    with world.losses.alone(), backed_up(world, "restore", follow) as lose_and_restore:
        lose_and_restore()


def late_removal(world: World, dice: random.Random, name: str, rolls_back: bool) -> None:
    """A device and a group member are removed after the backup began. A contact writes first."""
    ada, bo, cy = cast(world, "ada", "bo", "cy")
    stolen = second_device(world, ada)
    group = groups.create(ada, [bo.name, cy.name]).id

    def write(timeout: int) -> None:
        for chat in (f"@{ada.name}", group):
            bo.homes[0].send(chat, world.text(), timeout=timeout)

    def intrude() -> None:
        people.steal(world, stolen, dice)
        cy.homes[0].send(group, world.text(), timeout=3)
        cy.homes[0].run("sync", timeout=3)

    write(10)
    with backed_up(world, name, follow=True) as lose_and_restore:
        if rolls_back:
            copied = copy_disks(world)
            must(lambda: bo.homes[0].send(f"@{ada.name}", world.text()))
        must(lambda: files.send(world, bo.homes[0], group, files.PIECE + 1))
        time.sleep(FOLLOWER_LAG_S + 1)
        groups.act(ada.homes[0], "remove", group, cy.name)
        people.change(ada.homes, "device", "remove", stolen.id, removes=[stolen.name])
        ada.homes = ada.homes[:1]
        if rolls_back:
            with on_old_disks(world, copied):
                write(3)
                intrude()
        lose_and_restore()
        write(10)
        intrude()


def copy_disks(world: World) -> float:
    with harm(world, "copy_disks"):
        for node in world.cluster.nodes:
            node.copy_disk()
    return now()


@contextlib.contextmanager
def on_old_disks(world: World, copied: float) -> Iterator[None]:
    """Every machine is rebooted onto its old disk. Only a restore ends this fault."""
    cluster, begin = world.cluster, now()
    kill_together(cluster.nodes)
    lost = {"since": begin - FOLLOWER_LAG_S, "until": now()}
    for node in cluster.nodes:
        node.reboot()
        node.put_disk_back()
    for node in cluster.nodes:
        node.start()
    yield
    world.recorder.expect("B7: `cluster status` names a fork", cluster.await_fork(), (4, "forked"))
    world.recorder.note("forked", copied=copied, **lost)
    world.recorder.note("fault", name="old_disks", begin=begin, heal=now(), whole=now())


def restore_late_removal(world: World, dice: random.Random) -> None:
    late_removal(world, dice, "restore_late_removal", rolls_back=False)


def rollback_beside_follower(world: World, dice: random.Random) -> None:
    late_removal(world, dice, "rollback_beside_follower", rolls_back=True)


def restore_lost_cache(world: World, dice: random.Random) -> None:
    """A restore loses a device's last message, and the device its cache. Then it chats on."""
    ada, bo = cast(world, "ada", "bo")
    one, two = (groups.create(ada, [bo.name]).id for _ in range(2))
    with world.losses.alone(), backed_up(world, "restore_lost_cache", False) as lose_and_restore:
        ada.homes[0].send(one, world.text())
        lose_and_restore()
        people.delete_cache(world, ada.homes[0])
        bo.homes[0].send(one, world.text())
        ada.homes[0].send(two, world.text())


def rewind(world: World, home: Home, meanwhile: list[str]) -> None:
    """Copies a home, sends from it to some chats, and puts the copy back."""
    spare = world.setting.path_of("spare")
    with home.gate.alone():
        shutil.copytree(home.path, spare)
        copied = now()
    for chat in meanwhile:
        home.send(chat, world.text(), world.text())
    time.sleep(2)
    with home.gate.alone():
        shutil.rmtree(home.path)
        spare.rename(home.path)
        world.recorder.note("rewound", home=home.name, copied=copied)


def rewind_home(world: World, dice: random.Random) -> None:
    """A busy device's folder is put back, on a healthy cluster."""
    person = dice.choice(list(world.people.values()))
    with person.lock:
        home = dice.choice(person.homes)
        rewind(world, home, [world.groups[0].id, f"@{person.name}"])
        home.send(world.groups[0].id, world.text())


def several_groups(admin: Person, *others: Person) -> list[str]:
    """Enough groups that two frozen nodes of five stop some of them and not the others."""
    names = [other.name for other in others]
    return [groups.create(admin, names).id for _ in range(8)]


def rewind_slow_shard(world: World, dice: random.Random) -> None:
    """A folder is put back, and sends while the shards of its forgotten messages are frozen."""
    ada, bo = cast(world, "ada", "bo")
    chats, sender, reader = several_groups(ada, bo), ada.homes[0], bo.homes[0]
    for _ in range(3):
        succeed(lambda: reader.run("sync"))
        rewind(world, sender, chats)
        pair, _ = some(world, dice, 2)
        with harm(world, "rewind_slow_shard"):
            tell(pair, signal.SIGSTOP)
            time.sleep(1.5)
            each(lambda chat: sender.send(chat, world.text(), timeout=3), chats)
            reader.run("sync", timeout=3)
            tell(pair, signal.SIGCONT)
    succeed(lambda: reader.run("sync"))


def half_remove(world: World, dice: random.Random, name: str, ada: Person, phone: Home) -> None:
    """Begins a removal that can't finish: some shards are frozen, or the phone removes itself."""
    args = ("device", "remove", phone.id)
    for _ in range(3 if len(world.cluster.nodes) > 4 else 0):
        pair = some(world, dice, 2)[0]
        with harm(world, name):
            tell(pair, signal.SIGSTOP)
            time.sleep(1.5)
            result = ada.homes[0].run(*args, removes=[phone.name], timeout=3)
            tell(pair, signal.SIGCONT)
        if result.last.get("status") in ("removing", "confirmed"):
            return
    phone.run(*args, removes=[phone.name])


def read_amid_a_removal(world: World, dice: random.Random) -> bool:
    """Whether a message was held, which it is not if a slow command finishes the removal."""
    ada, bo, cy = cast(world, "ada", "bo", "cy")
    phone = second_device(world, ada)
    for chat in several_groups(ada, bo, cy):
        phone.send(chat, world.text())
        cy.homes[0].send(chat, world.text())
    half_remove(world, dice, "unfinished_removal", ada, phone)
    ada.homes[0].run("rotate")
    codes = [bo.homes[0].run("sync", timeout=5, whole=True).code for _ in range(2)]
    people.remove(world, ada, [phone], ada.homes)
    succeed(lambda: bo.homes[0].run("sync"))
    return HELD in codes


def unfinished_removal(world: World, dice: random.Random) -> None:
    """A removal is left half done, and its author goes offline while another account reads."""
    if not any(read_amid_a_removal(world, dice) for _ in range(5)):
        raise SetupError("no removal held a message back")


def brief_visits(world: World, dice: random.Random) -> None:
    """An account leaves chats, a sender there is removed, and a tablet looks in now and then."""
    ada, bo = cast(world, "ada", "bo")
    phone, tablet = second_device(world, ada), second_device(world, bo)
    chats = several_groups(ada, bo)
    succeed(lambda: tablet.run("sync"))
    phone.run("rotate")
    for chat in chats:
        phone.send(chat, world.text())
        groups.act(bo.homes[0], "leave", chat, bo.name)
    half_remove(world, dice, "brief_visits", ada, phone)
    tablet.run("sync", timeout=3, whole=True)
    ada.homes[0].run("rotate")
    people.remove(world, ada, [phone], ada.homes)
    for _ in range(2):
        tablet.run("sync", whole=True)


def reused_key(world: World, dice: random.Random) -> None:
    """One key is given with two different texts."""
    home = dice.choice(list(world.people.values())).homes[0]
    key = f"reused{dice.random()}"
    for _ in range(2):
        home.send_keyed(world.groups[0].id, key, world.text())


STORIES: dict[str, Fault] = {
    story.__name__: story
    for story in (
        *(restore, rewind_home, restore_late_removal, restore_lost_cache, rewind_slow_shard),
        *(unfinished_removal, brief_visits, reused_key, rollback_beside_follower),
    )
}
