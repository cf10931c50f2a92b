"""Operators come and go, and keys are replaced."""

import shutil

from check.procedures import folders, judge
from check.procedures.fronts import PORT, URL, Front
from check.procedures.hindrances import perform
from check.procedures.steps.moves import start_follower
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.procedures.world import Operator, World

_ROTATIONS = 6


def add_operator(world: World) -> None:
    """She may have the name of one who was revoked."""
    folder = world.folder / world.fresh("op")
    ended = {it.name for some in world.revoked.values() for it in some}
    name = world.dice.choice([folder.name, *sorted(ended - {it.name for it in world.operators})])
    if perform(world, "operator", "add", name, "--out", folder).ok:
        world.operators.append(Operator(name, folder))
        if not until(lambda: world.program.operate(folder, "operator", "list").ok):
            raise BrokenError("locked-out", f"the new operator {name} is refused")


def copy_folder(world: World) -> None:
    folder = world.folder / world.fresh(f"{world.acting.name}-copy")
    world.operators.append(Operator(world.acting.name, folder, is_copy=True))
    folders.copy(world.acting.folder, folder)


def _end(world: World, fact: str, ended: list[Operator]) -> None:
    world.revoked[fact] = ended
    world.confirm(fact)
    world.operators = [operator for operator in world.operators if operator not in ended]


def _take_over_followers(world: World, ended: list[Operator]) -> None:
    for backup in world.followed:
        if backup.follower and backup.follower.operator in [it.folder for it in ended]:
            start_follower(world, backup)


def revoke(world: World) -> None:
    if not any(operator.name != world.acting.name for operator in world.operators):
        add_operator(world)
    if not (names := sorted({it.name for it in world.operators} - {world.acting.name})):
        return
    name = world.dice.choice(names)
    ended = [operator for operator in world.operators if operator.name == name]
    _take_over_followers(world, ended)
    world.operators = [operator for operator in world.operators if operator not in ended]
    if perform(world, "operator", "revoke", name).ok:
        _end(world, world.fresh(f"the revocation of {name}, number "), ended)


def rotate(world: World) -> None:
    """Every other folder ends, and so does this one as it was."""
    most = 1 if world.is_careful else _ROTATIONS
    if sum(fact.startswith("rotation") for fact in world.revoked) == most:
        return
    copy_folder(world)
    ended = [operator for operator in world.operators if operator != world.acting]
    world.operators = [world.acting]
    if not (rotated := perform(world, "authority", "rotate", "--yes")).ok:
        raise BrokenError("stuck", f"a rotation can't be finished, since it {rotated}")
    _end(world, world.fresh("rotation "), ended)
    _take_over_followers(world, ended)


def bucket_key(world: World) -> None:
    """The store ends the old key only once the cluster has been given the new one."""
    place = world.place_of("ledger")
    if "://" not in place or world.place_of("old_history") not in ("", place):
        return
    world.store.add_key()
    if perform(world, "ledger", place, *world.key_for(place)).ok:
        judge.settle(world)
        world.store.end_old_keys()
        for backup in world.followed:
            start_follower(world, backup)


def _start_front(world: World) -> Front:
    if world.front:
        world.front.kill()
    folder, cluster = world.folder / world.fresh("front"), world.acting.folder / "cluster.json"
    world.front = Front(world.program, folder, cluster, world.front_keys[-1], PORT)
    return world.front


def front_key(world: World) -> None:
    """The first time, this opens a front. After that, it replaces the fronts' key."""
    is_first = not world.front
    named = perform(world, "front", URL, *([] if is_first else ["--new-key"]))
    if not named.ok:
        raise BrokenError("stuck", f"`cluster front` {named}")
    key = world.folder / world.fresh("front-key")
    shutil.copy(named.last["key_file"], key)
    world.front_keys.append(key)
    if not until(_start_front(world).is_ready, 5):
        # A release whose nodes don't fetch the key has the operator bring it to them.
        for node in world.machines.nodes:
            shutil.copy(key, node.data.with_name("front.key"))
            node.kill()
            node.start()
            world.order("wait", "--within", "20")
    world.confirm(key.name)
    if is_first:
        world.people.sign_up_afar(named.last["link"])


def close(world: World) -> None:
    if not (name := world.people.give_up_account()):
        return
    if perform(world, "account", "close", name, "--yes").ok:
        world.confirm(f"closing {name}")
