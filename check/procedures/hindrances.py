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
KINDS = ["kill", *_TROUBLES, "node_away", "node_dies"]


def moment(dice: random.Random) -> float:
    """Most commands take a few hundredths of a second, and some take seconds."""
    return 0.005 * math.pow(200, dice.random() ** 1.5)


@contextmanager
def _chatter(world: World) -> Iterator[None]:
    stop = threading.Event()

    def chat() -> None:
        while not stop.wait(0.1):
            world.people.write(timeout_s=2)

    thread = spawn(chat)
    try:
        yield
    finally:
        stop.set()
        thread.join()


@contextmanager
def _hindered(world: World, kind: str, dice: random.Random) -> Iterator[float]:
    """Gives the time after which the command is killed."""
    node, at_s = dice.choice(world.machines.nodes), moment(dice)
    death = threading.Timer(at_s if kind == "node_dies" else 0, node.kill)
    world.say(f"    hindrance: {kind}{f' {node.name}' if kind.startswith('node') else ''}")
    if kind in _TROUBLES:
        world.store.trouble = _TROUBLES[kind](dice)
    if kind.startswith("node"):
        death.start()
    if kind == "node_away":
        death.join()
    is_killed = kind == "kill" or (kind == "slow" and "kill" in world.hindrances)
    try:
        yield (at_s if kind == "kill" else 10 * at_s) if is_killed else _IMPATIENCE_S
    finally:
        world.store.trouble = None
        if kind.startswith("node"):
            death.join()
            node.start()


def perform(world: World, *args: str | Path, between: Callable[[], None] | None = None) -> Result:
    """Gives an order to a running cluster. If that was hindered and failed, it is repeated."""
    dice = random.Random(world.dice.random())
    if world.hindrances and dice.random() < 0.6:
        kind = dice.choice(world.hindrances + ["kill"] * 2 * ("kill" in world.hindrances))
        with _chatter(world), _hindered(world, kind, dice) as kill_after_s:
            first = world.order(*args, kill_after_s=kill_after_s)
        if first.ok:
            return first
        if between:
            between()
        elif dice.random() < 0.5:
            judge.try_backups(world)
        world.order("wait", "--within", "10")
    with _chatter(world):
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
