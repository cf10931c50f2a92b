"""Nodes come and go."""

from check.drive.nodes import Node
from check.procedures.hindrances import interrupting, perform
from check.procedures.machines import site
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import PATIENCE_S, until
from check.procedures.world import World

_MOST = 4


def _add(world: World) -> None:
    name = f"n{len(world.gone) + len(world.machines.nodes) + 1}"
    token = perform(world, "token", site(name))
    if not token.ok and world.key_for(world.place_of("ledger")):
        world.hand_over_keys(world.acting.folder)
        token = world.order("token", site(name))
    if not token.ok:
        raise BrokenError("stuck", f"`token` {token}")
    run = interrupting(world, world.program.run)
    joined = world.machines.join(name, world.acting.folder / f"{name}.token", run=run)
    if not joined.ok:
        raise BrokenError("stuck", f"`node join` {joined}")
    world.order("wait", "--within", str(int(PATIENCE_S)))


def _remove(world: World, node: Node) -> None:
    """Every folder and device hears of the change, so that none is left with no address."""
    args = ["remove", node.name, "--within", str(int(PATIENCE_S))]
    if not (removed := world.order(*args) if not node.is_running() else perform(world, *args)).ok:
        raise BrokenError("stuck", f"`remove` {removed}")
    world.machines.discard([node])
    world.gone.append(node.name)
    for operator in world.operators:
        world.program.operate(operator.folder, "status")
    world.people.connect()


def grow(world: World) -> None:
    if len(world.machines.nodes) < _MOST:
        _add(world)


def replace(world: World) -> None:
    node = world.dice.choice(world.machines.nodes)
    grow(world)
    if world.dice.random() < 0.5:
        node.kill()
    _remove(world, node)


def revoke_node(world: World) -> None:
    """The node is started again with its leaked key, and must not get to serve."""
    node = world.dice.choice(world.machines.nodes)
    grow(world)
    if not perform(world, "revoke-node", node.name).ok:
        return
    if not until(lambda: node.get("/health/ready")[0] != 200):
        raise BrokenError("revoked", f"{node.name} goes on serving")
    node.kill()
    _remove(world, node)


def wipe(world: World) -> None:
    node = world.dice.choice(world.machines.nodes)
    node.wipe()
    node.start()
    world.order("wait", "--within", str(int(PATIENCE_S)))


def power_cut(world: World) -> None:
    world.machines.cut_power()
    world.machines.start()
