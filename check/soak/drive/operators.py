"""An operator is added, gives orders and is revoked. Copies of her folder go on trying."""

import random
import shutil
import tempfile
from pathlib import Path

from check.drive.cluster import kill_together
from check.drive.program import operate
from check.record import now
from check.soak.drive.cluster import objects
from check.soak.drive.faults import harm, some
from check.soak.drive.world import World


def order(world: World, folder: Path, node: str) -> None:
    """Gives a harmless order from a fresh copy of a folder, which has heard of no revocation."""
    with tempfile.TemporaryDirectory(dir=world.setting.folder) as spare:
        copy, begin = shutil.copytree(folder, Path(spare, "operator")), now()
        code = operate(world.cluster.program, copy, "resume", node).returncode
    world.recorder.note("order", operator=folder.name, node=node, begin=begin, code=code)


def revoke_operator(world: World, dice: random.Random) -> None:
    """A node misses the revocation. Then every node is started again, that one first."""
    cluster = world.cluster
    (away,), rest = some(world, dice, 1)
    folder = cluster.folder / f"eve{len(world.revoked)}"
    cluster.operate("operator", "add", folder.name, "--out", str(folder)).check_returncode()
    order(world, folder, away.name)
    with harm(world, "revoke_operator"):
        away.kill()
        order(world, folder, rest[0].name)
        cluster.operate("operator", "revoke", folder.name).check_returncode()
        world.recorder.note("revoked", operator=folder.name)
        world.revoked.append(folder)
        order(world, folder, rest[1].name)
        kill_together(rest)
        for node in (away, *rest):
            node.start()
        order(world, folder, rest[1].name)
    audit(world)


def audit(world: World) -> None:
    """Every revoked operator tries once more, and the founder reads the log."""
    for folder in world.revoked:
        order(world, folder, world.cluster.nodes[0].name)
    if world.revoked:
        world.recorder.note("audit", lines=objects(world.cluster.operate("audit").stdout))
