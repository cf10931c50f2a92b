"""Faults of the nodes. Each function does its harm, holds it, and undoes it."""

from __future__ import annotations

import contextlib
import random
import shutil
import signal
import time
import tomllib
from collections.abc import Callable, Iterator

from check.drive.cluster import kill_together
from check.drive.nodes import Node, free_ports
from check.record import Line, now
from check.soak.drive.home import WRECKED
from check.soak.drive.world import World, each

Fault = Callable[[World, random.Random], None]


@contextlib.contextmanager
def harm(world: World, name: str) -> Iterator[Line]:
    """Notes when a fault began and was healed, and when the cluster was whole again."""
    recorder, cluster = world.recorder, world.cluster
    facts: Line = {"name": name, "begin": now()}
    try:
        yield facts
    finally:
        facts["heal"] = now()
        for node in cluster.nodes:
            if not node.is_running():
                recorder.note("node_exited", node=node.name, words=node.last_words())
                node.kill()
                node.start()
        facts["whole"] = now() if cluster.whole(90) else None
        recorder.note("fault", **facts)
        if not facts["whole"]:
            WRECKED.set()


def hold(world: World, facts: Line, dice: random.Random, down: list[Node], dead: bool) -> None:
    """Notes how many nodes are out, and asks `cluster status` meanwhile if some are dead."""
    begin = now()
    time.sleep(dice.choice([2, 4, 6, 12]))
    if dead and len(down) < len(world.cluster.nodes):
        world.recorder.note(
            "cluster_status", dead=len(down), code=world.cluster.operate("status").returncode
        )
    up = len(world.cluster.nodes) - len(down)
    facts["out"] = {"begin": begin, "end": now(), "down": len(down), "up": up}


def some(world: World, dice: random.Random, count: int) -> tuple[list[Node], list[Node]]:
    nodes = dice.sample(world.cluster.nodes, len(world.cluster.nodes))
    return nodes[:count], nodes[count:]


def numbers(nodes: list[Node]) -> list[int]:
    """The ids by which nodes know each other. A restore gives them new ones."""
    settings = (tomllib.loads(node.data.with_name("node.toml").read_text()) for node in nodes)
    return [setting["node"]["id"] for setting in settings]


def tell(nodes: list[Node], which: int) -> None:
    for node in nodes:
        node.signal(which)


def mend(world: World) -> None:
    for node in world.cluster.nodes:
        node.set_faults()


def killing(name: str, count: Callable[[int], int]) -> Fault:
    def fault(world: World, dice: random.Random) -> None:
        victims, _ = some(world, dice, count(len(world.cluster.nodes)))
        with harm(world, name) as facts:
            kill_together(victims)
            hold(world, facts, dice, victims, dead=True)
            for node in victims:
                node.start()

    return fault


def pausing(name: str, count: Callable[[int], int]) -> Fault:
    def fault(world: World, dice: random.Random) -> None:
        victims, _ = some(world, dice, count(len(world.cluster.nodes)))
        with harm(world, name) as facts:
            tell(victims, signal.SIGSTOP)
            time.sleep(0.2)
            hold(world, facts, dice, victims, dead=False)
            tell(victims, signal.SIGCONT)

    return fault


def partition(world: World, dice: random.Random) -> None:
    """One node reaches no other node, and perhaps no device."""
    alone, rest = some(world, dice, 1)
    with harm(world, "partition") as facts:
        alone[0].set_faults(deaf_to=numbers(rest), no_devices=dice.random() < 0.5)
        for node in rest:
            node.set_faults(deaf_to=numbers(alone))
        hold(world, facts, dice, alone, dead=False)
        mend(world)


def split(world: World, dice: random.Random) -> None:
    """Two sides, or every node by itself. Devices still reach them all."""
    sides = list(some(world, dice, len(world.cluster.nodes) // 2))
    if shattered := dice.random() < 0.4:
        sides = [[node] for node in world.cluster.nodes]
    with harm(world, "split") as facts:
        for side in sides:
            for node in side:
                node.set_faults(deaf_to=numbers([n for n in world.cluster.nodes if n not in side]))
        time.sleep(0.5)
        hold(world, facts, dice, world.cluster.nodes[1:] if shattered else sides[0], dead=False)
        mend(world)


def one_way(world: World, dice: random.Random) -> None:
    alone, rest = some(world, dice, 1)
    deaf, unheard = dice.choice([(alone, rest), (rest, alone), (alone, rest[:1])])
    with harm(world, "one_way") as facts:
        for node in deaf:
            node.set_faults(deaf_to=numbers(unheard))
        hold(world, facts, dice, alone, dead=False)
        mend(world)


def line(world: World, dice: random.Random) -> None:
    """Each node reaches only its neighbours, until detours have opened. Then an inner one dies."""
    nodes, _ = some(world, dice, len(world.cluster.nodes))
    with harm(world, "line"):
        for at, node in enumerate(nodes):
            node.set_faults(deaf_to=numbers([n for i, n in enumerate(nodes) if abs(i - at) > 1]))
        time.sleep(12)
        nodes[1].kill()
        nodes[1].start()
        time.sleep(dice.choice([0, 6]))
        mend(world)


def wipe(world: World, dice: random.Random) -> None:
    node = dice.choice(world.cluster.nodes)
    with harm(world, "wipe"):
        node.wipe()
        node.start()
        time.sleep(1)


def old_disk(world: World, dice: random.Random) -> None:
    node = dice.choice(world.cluster.nodes)
    with harm(world, "old_disk"):
        node.kill()
        node.copy_disk()
        node.start()
        time.sleep(4)
        node.kill()
        node.put_disk_back()
        node.start()
        time.sleep(1)


def rolling_restart(world: World, dice: random.Random) -> None:
    time.sleep(3)  # Lets the devices' pauses after the last fault run out.
    with harm(world, "rolling_restart"):
        for node in world.cluster.nodes:
            node.stop()
            node.start()
            world.cluster.whole()
        time.sleep(1)


def clock_jump(world: World, dice: random.Random) -> None:
    with harm(world, "clock_jump"):
        dice.choice(world.cluster.nodes).set_faults(
            wall_offset_ms=dice.choice([-1, 1]) * 86_400_000
        )
        time.sleep(4)
        mend(world)


def grow_and_drain(world: World, dice: random.Random) -> None:
    """A node joins, another dies while shards move, and the new one is retired again."""
    cluster, victim = world.cluster, dice.choice(world.cluster.nodes)
    with harm(world, "grow_and_drain"):
        node = cluster.grow()
        time.sleep(dice.uniform(0.3, 2))
        victim.kill()
        time.sleep(1)
        victim.start()
        cluster.whole()
        if cluster.operate("remove", node.name, "--within", "60").returncode == 0:
            cluster.drop(node)


def overload(world: World, dice: random.Random) -> None:
    """Four devices send a few thousand messages at once, to nodes that get a fifth of the time."""
    homes = [person.homes[0] for person in dice.sample(list(world.people.values()), 4)]
    with harm(world, "overload"):
        floods = [
            world.spawn(home.send, f"@{home.account}", *(world.text() for _ in range(1200)))
            for home in homes
        ]
        for _ in range(25):
            tell(world.cluster.nodes, signal.SIGSTOP)
            time.sleep(0.2)
            tell(world.cluster.nodes, signal.SIGCONT)
            time.sleep(0.04)
        for flood in floods:
            flood.join()


def majority_returns(world: World, dice: random.Random) -> None:
    """All nodes die, and all but one come back with sound disks."""
    late, rest = some(world, dice, 1)
    with harm(world, "majority_returns") as facts:
        kill_together(world.cluster.nodes)
        for node in rest:
            node.start()
        time.sleep(8)
        begin = now()
        time.sleep(12)
        facts["out"] = {"begin": begin, "end": now(), "down": 1, "up": len(rest)}
        late[0].start()


def old_disk_partition(world: World, dice: random.Random) -> None:
    """A node runs behind a partition, and comes back to the other side with its earlier disk."""
    pair, rest = some(world, dice, 2)
    old, good = pair
    with harm(world, "old_disk_partition"):
        old.kill()
        old.copy_disk()
        time.sleep(0.5)
        for node in rest:
            node.set_faults(deaf_to=numbers(pair), no_devices=True)
        for node in pair:
            node.set_faults(deaf_to=numbers(rest))
        old.start()
        time.sleep(10)
        kill_together(pair)
        old.put_disk_back()
        mend(world)
        old.start()
        time.sleep(8)
        good.start()


def twin(world: World, dice: random.Random) -> None:
    """A copy of a node's folder runs beside it. The copy may refuse to start, and so may end."""
    (real, witness), rest = some(world, dice, 2)
    with harm(world, "twin"):
        real.kill()
        copy = real.twin(world.cluster.folder / "twin", free_ports(1)[0])
        real.start()
        world.cluster.whole()
        try:
            copy.start()
            time.sleep(5)
            tell([copy], signal.SIGSTOP)
            time.sleep(2)
            tell([witness], signal.SIGSTOP)
            time.sleep(4)
            tell([real, *rest], signal.SIGSTOP)
            tell([witness, copy], signal.SIGCONT)
            time.sleep(8)
            tell([real, *rest], signal.SIGCONT)
            time.sleep(2)
        finally:
            copy.kill()
            shutil.rmtree(copy.data.parent)
        if not real.is_running():  # Either of the two may be the one that steps down.
            real.kill()
            real.start()


def roll_back_all(world: World, dice: random.Random) -> None:
    """Every machine reboots onto an old disk. What came since may be lost, but nothing later."""
    cluster = world.cluster
    with world.losses.alone(), harm(world, "roll_back_all"):
        since = now()
        kill_together(cluster.nodes)
        for node in cluster.nodes:
            node.copy_disk()
            node.start()
        cluster.whole()
        time.sleep(6)
        kill_together(cluster.nodes)
        until = now()
        for node in cluster.nodes:
            node.reboot()
            node.put_disk_back()
            node.start()
        if not cluster.whole(10):  # The nodes may notice, and wait for an operator.
            each(lambda node: cluster.operate("trust-disk", node.name), cluster.nodes)
        time.sleep(10)
        world.recorder.note("loss", since=since, until=until, restore=False, follow=False)


NODE_FAULTS: dict[str, Fault] = {
    "kill_one": killing("kill_one", lambda nodes: 1),
    "kill_majority": killing("kill_majority", lambda nodes: nodes - 1),
    "kill_two": killing("kill_two", lambda nodes: 2),
    "kill_all": killing("kill_all", lambda nodes: nodes),
    "pause_one": pausing("pause_one", lambda nodes: 1),
    "pause_majority": pausing("pause_majority", lambda nodes: nodes // 2 + 1),
    **{
        fault.__name__: fault
        for fault in (
            *(partition, split, one_way, line, wipe, old_disk, rolling_restart, clock_jump),
            *(grow_and_drain, overload, majority_returns, old_disk_partition, twin, roll_back_all),
        )
    },
}
