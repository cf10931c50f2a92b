"""Idle devices watch while their node or their front fails, and stays away."""

from __future__ import annotations

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator

from check.drive.nodes import Node
from check.record import now
from check.soak.drive import groups, people
from check.soak.drive.cluster import Front
from check.soak.drive.faults import Fault, harm, mend, numbers, tell
from check.soak.drive.home import Home
from check.soak.drive.world import World, must

READERS = 8
IDLE_S = 30
"""Long enough for every device to have a standby again, and to have pinged."""
SHOWN_S = 5
"""The manual gives 1.3 s at most. The rest allows for a busy machine."""
PING_S = 20
"""How long a device may take to notice a silent line by itself."""


@contextlib.contextmanager
def watching(world: World, fronted: Callable[[int], bool]) -> Iterator[list[Home]]:
    """New accounts, each with one device that does nothing but `watch`."""
    names = [f"ro{len(world.extras) + n}" for n in range(READERS)]
    readers = [people.sign_up(world, name, "staged", fronted(n)) for n, name in enumerate(names)]
    world.extras += readers
    watches = [reader.homes[0].start("watch") for reader in readers]
    try:
        yield [reader.homes[0] for reader in readers]
    finally:
        for watch in watches:
            watch.tell(signal.SIGTERM)
            watch.wait()


def writer_to(world: World, readers: list[Home], promise: str, within_s: int) -> Callable[[], None]:
    """Gives a function that writes to the readers, and then waits until all should be shown."""
    ada = people.sign_up(world, f"ada{len(world.extras)}", "staged", fronted=False)
    world.extras.append(ada)
    group = groups.create(ada, [home.account for home in readers]).id
    must(lambda: ada.homes[0].send(group, world.text()))

    def write() -> None:
        begin = now()
        while now() < begin + 4:
            ada.homes[0].send(group, world.text())
            time.sleep(0.3)
        time.sleep(within_s)
        homes = [home.name for home in readers]
        world.recorder.note("due", promise=promise, homes=homes, begin=begin, within=within_s)

    return write


@contextlib.contextmanager
def dead(node: Node | Front) -> Iterator[None]:
    node.kill()
    yield
    node.start()


@contextlib.contextmanager
def frozen(node: Node | Front) -> Iterator[None]:
    node.signal(signal.SIGSTOP)
    yield
    node.signal(signal.SIGCONT)


@contextlib.contextmanager
def cut_off(world: World, node: Node) -> Iterator[None]:
    """It reaches no other node, though its devices still reach it."""
    rest = [other for other in world.cluster.nodes if other is not node]
    node.set_faults(deaf_to=numbers(rest))
    for other in rest:
        other.set_faults(deaf_to=numbers([node]))
    yield
    mend(world)


def takeover(world: World, dice: random.Random) -> None:
    """One node dies, another freezes, and a third is cut off, each after a calm."""
    with watching(world, lambda n: n % 2 == 0) as readers:
        write = writer_to(world, readers, "R5", SHOWN_S)
        one, two, three = dice.sample(world.cluster.nodes, 3)
        losses = {"dead": dead(one), "frozen": frozen(two), "cut_off": cut_off(world, three)}
        for name, loss in losses.items():
            time.sleep(IDLE_S)
            with harm(world, f"node_{name}"), loss:
                write()


def lose_a_front(world: World, dice: random.Random) -> None:
    """One of several fronts dies, and another freezes. Both connections may have been on it."""
    with watching(world, lambda _: True) as readers:
        write = writer_to(world, readers, "R6", PING_S + SHOWN_S)
        for lost, front in zip((dead, frozen), dice.sample(world.cluster.fronts, 2), strict=True):
            time.sleep(IDLE_S)
            with harm(world, f"front_{lost.__name__}"), lost(front):
                write()


def silent_lines(world: World, dice: random.Random) -> None:
    """All nodes and fronts freeze, so no one is left to tell the devices."""
    cluster = world.cluster
    with watching(world, lambda n: n % 2 == 0) as readers:
        time.sleep(dice.uniform(IDLE_S / 2, IDLE_S))
        with harm(world, "silent_lines"), contextlib.ExitStack() as fronts:
            for front in cluster.fronts:
                fronts.enter_context(frozen(front))
            tell(cluster.nodes, signal.SIGSTOP)
            time.sleep(PING_S + 2)
            world.recorder.note("silent", homes=[home.name for home in readers])
            tell(cluster.nodes, signal.SIGCONT)


STORIES: dict[str, Fault] = {
    story.__name__: story for story in (takeover, lose_a_front, silent_lines)
}
