"""An upgrade from the last release, which needs a stop, and a rolling one to the next version."""

import json
import random
import signal
import time
from contextlib import ExitStack

from check.drive.cluster import kill_together
from check.drive.follower import Follower
from check.drive.nodes import WHOLE_S, Node
from check.record import now
from check.soak.drive.cluster import install
from check.soak.drive.faults import harm
from check.soak.drive.stories import look_in
from check.soak.drive.world import World, each

UNKNOWN_TO_OLD = {"files", "signals", "admins"}
"""What the load leaves out while the old release runs."""


def expect_refusal(world: World, promise: str, node: Node) -> None:
    """Starts a node under a program that is too old for its disk."""
    node.kill()
    node.start()
    until = now() + WHOLE_S
    while not (words := node.last_words()) and now() < until:
        time.sleep(0.05)
    got = words and (words[0], "upgrade" in words[1] or "newer" in words[1])
    world.recorder.expect(f"{promise}: an older node refuses to start", got, (1, True))
    node.kill()


def upgrade(world: World, dice: random.Random, follower: Follower) -> None:
    """The nodes are killed under load, and the first starts of the new program are cut short."""
    cluster, plan = world.cluster, world.plan
    assert plan.old_program
    members = [home for person in world.everyone() for home in person.homes]
    with harm(world, "upgrade"):
        kill_together(cluster.nodes)
        follower.kill()
        with ExitStack() as stopped:
            for home in world.homes:
                stopped.enter_context(home.gate.closed())
            for home in world.homes:
                home.gate.await_empty()
            world.recorder.note("upgraded")
            install(plan.program, cluster.program)
            install(plan.program, world.setting.program)
            for attempt in range(1, 6):
                for node in cluster.nodes:
                    node.start()
                opening = [home.start("status") for home in members]
                time.sleep(dice.uniform(0, 0.02 * 2**attempt))
                kill_together(cluster.nodes)
                for process in opening:
                    process.tell(signal.SIGKILL)
                    process.wait()
            for node in cluster.nodes:
                node.start()
        cluster.whole()
        follower.start()
        each(look_in, members)
        install(plan.old_program, cluster.program)
        expect_refusal(world, "U1", cluster.nodes[0])
        install(plan.program, cluster.program)
        cluster.nodes[0].start()
    verified = cluster.operate("verify", str(follower.folder))
    world.recorder.expect("U1: its backup goes on", (verified.returncode, verified.stderr), (0, ""))


def rolling_upgrade(world: World, dice: random.Random) -> None:
    """Each node gets the next version, one goes back and on again, and the version is activated."""
    cluster, program = world.cluster, world.plan.program
    waverer = dice.choice(cluster.nodes)

    def restart(node: Node, next_version: bool) -> None:
        node.stop()
        install(program, cluster.program, next_version)
        node.start()
        cluster.whole()

    def activate() -> int:
        install(program, cluster.program, next_version=True)
        cluster.operate("upgrade")
        return int(json.loads(cluster.operate("status").stdout)["active_version"])

    time.sleep(3)  # Lets the devices' pauses after the last fault run out.
    with harm(world, "rolling_upgrade"):
        before = activate()
        for node in cluster.nodes:
            restart(node, next_version=True)
        restart(waverer, next_version=False)
        world.recorder.expect("U2: it waits for every node", activate(), before)
        restart(waverer, next_version=True)
        world.recorder.expect("U2: the next version is activated", activate(), before + 1)
    with harm(world, "downgrade"):
        install(program, cluster.program)
        expect_refusal(world, "U2", waverer)
        install(program, cluster.program, next_version=True)
        waverer.start()
