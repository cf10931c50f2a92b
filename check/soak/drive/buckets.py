"""The bucket that has the ledger, the backup and old history fails, or is all that is left."""

from __future__ import annotations

import contextlib
import random
import signal
import time
from collections.abc import Iterator

from check.record import now
from check.soak.drive import groups, people
from check.soak.drive.cluster import SetupError
from check.soak.drive.faults import Fault, harm
from check.soak.drive.stories import HELD, backed_up, cast, second_device
from check.soak.drive.world import World, must, succeed

MOVING_S = 20
"""Long enough for a shard to finish one round of moving history, and then another."""


@contextlib.contextmanager
def outage(world: World, dice: random.Random, name: str) -> Iterator[None]:
    """The store dies or freezes."""
    bucket, freezes = world.cluster.bucket, dice.random() < 0.5
    assert bucket
    with harm(world, name):
        if freezes:
            bucket.signal(signal.SIGSTOP)
        else:
            bucket.kill()
        try:
            yield
        finally:
            if freezes:
                bucket.signal(signal.SIGCONT)
            else:
                bucket.start()


def ledger_down(world: World, dice: random.Random) -> None:
    """Each kind of change is tried for the first time while the ledger can't have it."""
    ada, bo, cy = cast(world, "ada", "bo", "cy")
    laptop, stolen, expect = ada.homes[0], second_device(world, ada), world.recorder.expect
    group = groups.create(ada, [bo.name]).id
    must(lambda: bo.homes[0].send(f"@{cy.name}", world.text()))
    newcomer = world.home(f"di{len(world.extras)}", "staged")
    adding = {"act": "add", "chat": group, "name": cy.name}
    removal = ("device", "remove", stolen.id)
    with outage(world, dice, "ledger_down"):
        newcomer.run("signup", newcomer.account, *newcomer.joining, no_ledger=True, timeout=3)
        laptop.run("group", "add", group, f"@{cy.name}", no_ledger=True, timeout=3, **adding)
        laptop.run(*removal, removes=[stolen.name], no_ledger=True)
        barred = stolen.send(f"@{ada.name}", world.text(), timeout=3).last.get("status")
        expect("K2: a device that is being removed is shut out", barred == "saved", False)
        expect("K2: texts go on", bo.homes[0].send(f"@{cy.name}", world.text()).code, 0)
        code, status = world.cluster.status()
        expect("K2: `status` says so", (code, status.get("ledger", {}).get("state")), (4, "down"))
    removed = people.remove(world, ada, [stolen], [laptop])
    expect("K2: the removal is confirmed once the ledger is back", removed, True)
    groups.act(laptop, "add", group, cy.name)


def restore_from_bucket(world: World, dice: random.Random) -> None:
    """The nodes are lost just after some changes, and only devices that missed those come back."""
    ada, bo, cy = cast(world, "ada", "bo", "cy")
    laptop, phone, expect = ada.homes[0], second_device(world, ada), world.recorder.expect
    group = groups.create(ada, [bo.name]).id
    with backed_up(world, "restore_from_bucket", follow=True) as lose_and_restore:
        tablet = second_device(world, ada)
        groups.act(laptop, "add", group, cy.name)
        lose_and_restore()
        sent = succeed(lambda: cy.homes[0].send(group, world.text()), 30)
        expect("K3: a member who was added last writes in the group", sent.code, 0)
        sent = succeed(lambda: phone.send(f"@{bo.name}", world.text()), 30)
        expect("K3: one device of three sends", sent.code, 0)
        members = phone.run("status").last.get("members", [])
        expect("K3: the last link stands", tablet.id in members, True)


def history_out_of_reach(world: World, dice: random.Random) -> None:
    """A device has slept while its messages moved to the bucket, and wakes while that fails."""
    ada, bo = cast(world, "ada", "bo")
    writer, sleeper, chat = ada.homes[0], bo.homes[0], f"@{bo.name}"
    for _ in range(3):
        must(lambda: writer.send(chat, *(world.text().ljust(2000, "x") for _ in range(40))))
        time.sleep(MOVING_S)
        with outage(world, dice, "history_out_of_reach"):
            code = sleeper.run("sync", no_history=True).code
        woke = succeed(lambda: sleeper.run("sync"), 30)
        world.recorder.expect("K4: it catches up once the bucket is back", woke.code, 0)
        if code == HELD:
            return
    raise SetupError("no message had left the disks")


def verify(world: World) -> None:
    """After all faults, the backup in the bucket keeps up and is whole."""
    cluster, until = world.cluster, now() + 60
    assert cluster.bucket
    while (state := cluster.backup_state()) != "following" and now() < until:
        time.sleep(1)
    world.recorder.expect("K5: it keeps up", state, "following")
    ran = cluster.operate("verify", cluster.bucket.url)
    world.recorder.expect("K5: it verifies", ran.returncode and ran.stderr, 0)


STORIES: dict[str, Fault] = {
    story.__name__: story for story in (ledger_down, restore_from_bucket, history_out_of_reach)
}
