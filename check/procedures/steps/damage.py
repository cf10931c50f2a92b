"""A backup loses an object, or a whole bucket goes back."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from check.procedures import judge
from check.procedures.backups import Backup
from check.procedures.steps.copies import copy_from, some_promised
from check.procedures.steps.moves import give_up
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.procedures.world import World, part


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
    for followed in world.followed:
        assert followed.follower
        followed.follower.kill()
    with _spoiled(world, backup):
        world.backups = [backup]
        judge.try_backups(world, [backup])
        world.backups, world.hindrances = others, []
        if world.dice.random() < 0.5:
            copy_from(world, backup)
    world.hindrances = hindrances
    world.machines.start()
    until(lambda: world.status().code != 1)
    for followed in world.followed:
        assert followed.follower
        world.follow(followed, followed.follower.operator)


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
        return status.ok or part(status.last, "ledger").get("state") == "damaged"

    if not until(is_decided):
        raise BrokenError("stuck", judge.brief(world.status()))
    if not world.status().ok:
        backup.is_promised = False
        give_up(world, backup)
        world.forget(backup)
        world.people.connect()
