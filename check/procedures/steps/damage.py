"""A backup loses an object, or a whole bucket goes back or is lost."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from check.procedures import judge, restoring
from check.procedures.backups import Backup
from check.procedures.steps.copies import copy_from, some_promised
from check.procedures.steps.moves import give_up, move_history
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.procedures.world import World, part

_SCRUB_S = 90
"""A leader reads its shard back when it begins to lead, and looks at new objects after a minute."""


def _contents(world: World, backup: Backup) -> dict[str, bytes]:
    if backup.is_bucket:
        return world.store.objects(backup.place)
    return {str(it): it.read_bytes() for it in Path(backup.place).rglob("*") if it.is_file()}


def _write(world: World, backup: Backup, name: str, content: bytes | None) -> None:
    if backup.is_bucket:
        world.store.write(name, content)
    elif content is None:
        Path(name).unlink()
    else:
        Path(name).write_bytes(content)


def _kind(name: str) -> list[str]:
    """The words of a name that are no numbers or digests."""
    return [word for word in name.replace("-", "/").split("/") if word.strip("0123456789abcdef")]


@contextmanager
def _spoiled(world: World, backup: Backup) -> Iterator[None]:
    """Every kind of object is as likely, however many there are of it."""
    contents, dice = _contents(world, backup), world.dice
    kinds = sorted({tuple(_kind(name)) for name in contents})
    kind, position = kinds[int(dice.random() * len(kinds))], dice.random()
    names = sorted(name for name in contents if tuple(_kind(name)) == kind)
    name = names[int(dice.random() * len(names))]
    sound = contents[name]
    at = int(position * len(sound))
    flipped = sound[:at] + bytes(byte ^ 1 for byte in sound[at : at + 1]) + sound[at + 1 :]
    harms = {"loses": None, "cuts short": sound[:at], "flips a bit of": flipped}
    harm = dice.choice(list(harms))
    world.say(f"    the store {harm if sound else 'loses'} {name}, at byte {at} of {len(sound)}")
    _write(world, backup, name, harms[harm] if sound else None)
    backup.is_promised = False
    yield
    _write(world, backup, name, sound)
    backup.is_promised = backup.is_due = True


def damage(world: World) -> None:
    """The backup stands still meanwhile, and gets its object back afterwards."""
    judge.settle(world)
    if not (backup := some_promised(world)):
        return
    # Other backups may read their old history from the damaged one.
    others, hindrances = world.backups, world.hindrances
    world.machines.kill()
    world.kill_followers()
    with _spoiled(world, backup):
        world.backups = [backup]
        judge.try_backups(world, [backup])
        world.backups, world.hindrances = others, []
        if world.dice.random() < 0.5:
            copy_from(world, backup)
    world.hindrances = hindrances
    world.revive()


def put_back(world: World) -> None:
    """The nodes' bucket goes back. Once they have restarted, they must mend that or say so."""
    status = judge.settle(world).last
    backup = world.backup_at(part(status, "bucket_backup").get("place", ""))
    if not backup or part(status, "old_history"):
        return
    earlier, owed = world.store.objects(backup.place), set(backup.owed)
    world.people.live(world.dice)
    judge.settle(world)
    world.machines.kill()
    world.say(f"    {backup.name} goes back")
    world.store.put_back(backup.place, earlier)
    backup.owed, backup.is_due = owed, True
    world.machines.start()

    def is_decided() -> bool:
        status = world.status()
        if status.ok:
            return world.program.operate(world.acting.folder, "verify", backup.place).ok
        return part(status.last, "ledger").get("state") == "damaged"

    world.hand_over_keys(world.acting.folder)
    if not until(is_decided, _SCRUB_S):
        evidence = f"`verify` {world.order('verify', backup.place)}; {judge.brief(world.status())}"
        raise BrokenError("spoiled", f"the bucket is neither mended nor given up: {evidence}")
    if not world.status().ok:
        backup.is_promised = False
        give_up(world, backup)
        world.forget(backup)
        world.people.connect()


def delete_bucket(world: World) -> None:
    """The operator deletes a bucket that `status` no longer names."""
    status = judge.settle(world).last
    used = {part(status, what).get("place") for what in ("ledger", "bucket_backup", "old_history")}
    if unused := [it for it in world.backups if it.is_bucket and it.place not in used]:
        backup = world.dice.choice(unused)
        world.say(f"    {backup.name} is deleted")
        world.forget(backup)
        world.has_lost_bucket |= world.has_old_history


def lose_bucket(world: World) -> None:
    """The ledger's bucket is lost. Old history comes back from a follower's folder."""
    status = judge.settle(world).last
    lost, old = (
        world.backup_at(part(status, "ledger").get("place") or ""),
        part(status, "old_history"),
    )
    copies = [backup for backup in world.followed if backup.is_promised]
    if not lost or not lost.is_bucket or (old and (not copies or old["place"] != lost.place)):
        return
    world.say(f"    {lost.name} is lost")
    world.forget(lost)
    world.has_lost_bucket |= world.has_old_history
    world.people.sign_up()
    if not until(lambda: not world.status().ok):
        raise BrokenError("spoiled", f"the loss goes unnoticed: {judge.brief(world.status())}")
    if not old:
        give_up(world, lost)
        return
    target = restoring.with_old_history(world, world.order, copies[0], world.store)
    world.backups.append(target)
    if world.dice.random() < 0.5 and move_history(world, target).ok:
        return
    world.order("retire-backup", lost.place)
    world.people.connect()
    if not (moved := move_history(world, target)).ok:
        raise BrokenError("stuck", f"old history can't leave a bucket that is lost: {moved}")


def lose_history(world: World) -> None:
    """The bucket loses all old history, and `mend` brings it back from a new single backup."""
    place = part(judge.settle(world).last, "old_history").get("place")
    if not place or not (bucket := world.backup_at(place)):
        return
    old = [name for name in world.store.objects(place) if "/old/" in name]
    source, facts = world.new_backup("single"), set(world.people.facts)
    world.hand_over_keys(world.acting.folder)
    if not world.order("backup", source.place).ok:
        return
    world.has_written(source, facts)
    if part(world.status().last, "old_history")["waiting_bytes"]:
        return
    for name in old:
        world.store.write(name, None)
    if not (mended := world.order("mend", source.place)).ok:
        raise BrokenError("stuck", f"`mend` {mended}")
    bucket.is_due = True
