"""The live cluster is lost or put back, and the operator recovers it."""

import shutil
from pathlib import Path

from check.procedures import folders, judge, restoring
from check.procedures.backups import Backup
from check.procedures.hindrances import interrupting
from check.procedures.steps.copies import back_up, some_promised, some_target
from check.procedures.steps.moves import start_follower
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.procedures.world import World, part


def _begin_restore(world: World, source: Backup) -> list[str]:
    operate, names = interrupting(world, world.order), world.machines.names
    ways = restoring.LEDGERLESS if world.dice.random() < 0.2 else restoring.ANY
    way, refusals = restoring.begin(world, operate, source, names, ways)
    if way is None:
        raise BrokenError("unrestorable", f"{source.name} was whole, but `restore` {refusals}")
    world.recoveries += 1
    return way


def restore_from(world: World, source: Backup, in_bucket: Backup | None) -> None:
    """`in_bucket` is the backup that the lost nodes were writing."""
    names = world.machines.names
    world.machines.kill()
    for backup in world.followed:
        world.unfollow(backup)
    if world.has_lost_bucket:
        source = restoring.with_old_history(world, world.order, source, world.store)
        world.backups += [source] * (source not in world.backups)
    way = _begin_restore(world, source)
    world.give_up_all_but(source.owed)
    if in_bucket and restoring.GIVE_UP in way and restoring.NO_LEDGER not in way:
        in_bucket.owed -= world.given_up
    for backup in filter(None, (source, in_bucket)):
        backup.is_due = True
    world.machines.discard(world.machines.nodes)
    copied = None if source.is_bucket else folders.copy(Path(source.place), world.folder / "copied")
    run = interrupting(world, world.program.run)
    operate = interrupting(world, world.order)
    restoring.found(world.machines, operate, world.acting.folder, names, copied, run)
    if copied:
        shutil.rmtree(copied)
    if not world.place_of("bucket_backup"):
        start_follower(world, world.new_backup("follower"))
    world.people.connect()


def restore(world: World) -> None:
    judge.settle(world)
    in_bucket = world.backup_at(world.place_of("bucket_backup"))
    live = [it for it in [*world.followed, in_bucket] if it and it.is_promised]
    source = world.dice.choice(live) if live and world.dice.random() < 0.6 else some_promised(world)
    if source:
        restore_from(world, source, in_bucket)


def _trust(world: World, *options: str) -> None:
    operate = interrupting(world, world.order)
    if not until(lambda: operate("trust-disk", "--yes", *options).ok, 15):
        raise BrokenError("stuck", f"`trust-disk` keeps failing: {judge.brief(world.status())}")
    world.recoveries += 1


def _nodes_answer(world: World) -> None:
    def all_do() -> bool:
        listed = world.status().last.get("nodes", [])
        return {*world.machines.names} <= {node["name"] for node in listed if node["report"]}

    until(all_do)


def go_back(world: World) -> None:
    """The operator begins a restore, changes her mind, and goes back to the old nodes."""
    if world.has_lost_bucket or not (source := some_promised(world)):
        return
    world.machines.kill()
    world.kill_followers()
    _begin_restore(world, source)
    source.is_due = True
    world.revive()
    _nodes_answer(world)
    _trust(world)
    world.people.connect()


def trust_disk(world: World) -> None:
    """The power fails, and one node stays away until the others have been trusted."""
    judge.settle(world)
    away = world.dice.choice(world.machines.nodes)
    world.machines.cut_power()
    for node in world.machines.nodes:
        if node is not away:
            node.start()
    until(lambda: sum(bool(it["report"]) for it in world.status().last.get("nodes", [])) >= 2)
    _trust(world, "--off", away.name)
    away.start()
    world.people.connect()


def old_disks(world: World) -> None:
    """Every disk is put back. Beside a continuous backup, the shards must notice that."""
    status = judge.settle(world).last
    in_bucket = world.backup_at(part(status, "bucket_backup").get("place", ""))
    if not (live := [*world.followed, *filter(None, [in_bucket])]):
        return
    world.machines.kill()
    for node in world.machines.nodes:
        node.copy_disk()
    on_disks = set(world.people.facts)
    world.machines.start()
    judge.settle(world)
    world.people.live(world.dice)
    # This backup gets far ahead of what the disks will have, and is written again afterwards.
    if ahead := some_target(world) if world.dice.random() < 0.6 else None:
        world.people.write(100)
        back_up(world, ahead)
    judge.settle(world)
    world.machines.cut_power()
    for node in world.machines.nodes:
        node.put_disk_back()
    world.machines.start()
    if not until(lambda: _has_forked(world)):
        raise BrokenError("lost", f"old disks go unnoticed: {judge.brief(world.status())}")
    if world.dice.random() < 0.5:
        whole = [backup for backup in live if backup.is_promised]
        restore_from(world, world.dice.choice(whole or live), in_bucket)
        return
    world.give_up_all_but(on_disks)
    for backup in live:
        world.will_write(backup, set())
    _trust(world)
    world.people.connect()
    if ahead:
        world.people.write()
        back_up(world, ahead)


def _has_forked(world: World) -> bool:
    status = world.status()
    states = [part(status.last, it).get("state") for it in ("ledger", "backup", "bucket_backup")]
    return not status.ok and "forked" in states
