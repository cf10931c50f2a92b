"""Gets in the way of a command, which the operator then repeats."""

import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from check.drive.program import spawn
from check.procedures import judge
from check.procedures.program import Result
from check.procedures.s3.memory import Answer, Request, error
from check.procedures.s3.store import Trouble
from check.procedures.world import World

_IMPATIENCE_S = 6.0
"""The operator interrupts a command that the store or a node holds up for this long."""


def _slow(dice: random.Random) -> Trouble:
    delay_s = dice.choice([0.01, 0.05, 0.2])
    return lambda _: time.sleep(delay_s)


def _throttled(dice: random.Random) -> Trouble:
    every, count = dice.randint(2, 6), itertools.count()
    return lambda _: error(503, "SlowDown") if next(count) % every == 0 else None


def _full(dice: random.Random) -> Trouble:
    room, count = dice.randint(0, 25), itertools.count()
    return lambda it: (
        error(507, "StorageFull") if it.method == "PUT" and next(count) >= room else None
    )


def _down(dice: random.Random) -> Trouble:
    last, count = dice.randint(0, 80), itertools.count()

    def trouble(_: Request) -> Answer | None:
        return error(500, "InternalError") if next(count) >= last else None

    return trouble


_TROUBLES = {"slow": _slow, "throttled": _throttled, "full": _full, "down": _down}
KINDS = ["kill", *_TROUBLES, "node_away", "node_dies", "all_die", "follower_dies"]


def moment(dice: random.Random) -> float:
    """Most commands take a few hundredths of a second, and some take seconds."""
    return 0.005 * math.pow(200, dice.random() ** 1.5)


@contextmanager
def _chatter(world: World, dice: random.Random) -> Iterator[None]:
    """People go on while a command runs."""
    stop, people = threading.Event(), world.people
    change = dice.choice(
        [people.remove_phone, people.expel_guest, people.sign_up, people.send_file]
    )
    change_at_s = moment(dice) if dice.random() < 0.3 else None

    def chat() -> None:
        while not stop.wait(0.1):
            people.write(timeout_s=2)

    def make_change() -> None:
        if not stop.wait(change_at_s):
            change()

    threads = [spawn(chat), spawn(make_change)]
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


@contextmanager
def _hindered(world: World, kind: str, dice: random.Random) -> Iterator[float]:
    """Gives the time after which the command is killed."""
    node, at_s = dice.choice(world.machines.nodes), moment(dice)
    deaths = {
        "node_dies": node.kill,
        "all_die": world.machines.cut_power,
        "follower_dies": world.kill_followers,
    }
    death = threading.Timer(at_s, deaths.get(kind, lambda: None))
    world.say(f"    hindrance: {kind}{f' {node.name}' if kind.startswith('node') else ''}")
    if kind in _TROUBLES:
        world.store.trouble = _TROUBLES[kind](dice)
    if kind == "node_away":
        node.kill()
    is_killed = kind == "kill" or (kind == "slow" and "kill" in world.hindrances)
    death.start()
    yield (at_s if kind == "kill" else 10 * at_s) if is_killed else _IMPATIENCE_S
    death.join()
    world.store.trouble = None
    world.revive()


def perform(world: World, *args: str | Path) -> Result:
    """Gives an order to a running cluster. If that was hindered and failed, it is repeated."""
    dice = random.Random(world.dice.random())
    if world.hindrances and dice.random() < 0.6:
        kind = dice.choice(world.hindrances + ["kill"] * 2 * ("kill" in world.hindrances))
        with _chatter(world, dice), _hindered(world, kind, dice) as kill_after_s:
            first = world.order(*args, kill_after_s=kill_after_s)
        if first.ok:
            return first
        if dice.random() < 0.5:
            judge.try_backups(world, is_midway=True)
        world.order("wait", "--within", "10")
    with _chatter(world, dice):
        return world.order(*args)


def interrupting(world: World, run: Callable[..., Result]) -> Callable[..., Result]:
    """Gives a way to run commands that may kill each once, for when no cluster runs."""
    dice = random.Random(world.dice.random())

    def run_twice(*args: str | Path) -> Result:
        if "kill" in world.hindrances and dice.random() < 0.4:
            first = run(*args, kill_after_s=moment(dice))
            if first.code is not None:
                return first
        return run(*args)

    return run_twice
