"""Single backups, copies and rehearsals."""

from check.procedures import restoring
from check.procedures.backups import Backup
from check.procedures.hindrances import perform
from check.procedures.isolation import apart
from check.procedures.machines import Run
from check.procedures.trial import Trial
from check.procedures.world import World


def some_bucket(world: World, but: Backup | None = None) -> Backup:
    """It may be new, cold or in use."""
    buckets = [backup for backup in world.backups if backup.is_bucket and backup is not but]
    if buckets and world.dice.random() < 0.6:
        return world.dice.choice(buckets)
    return world.new_backup("bucket")


def some_promised(world: World) -> Backup | None:
    promised = [backup for backup in world.backups if backup.is_promised]
    return world.dice.choice(promised) if promised else None


def single(world: World) -> None:
    earlier = [backup for backup in world.backups if backup.is_single]
    if world.dice.random() < 0.5:
        target = some_bucket(world)
    elif earlier and world.dice.random() < 0.6:
        target = world.dice.choice(earlier)
    else:
        target = world.new_backup("single")
        target.is_single = True
    facts = set(world.people.facts)
    world.will_write(target, facts)
    if perform(world, "backup", target.place, *world.key_for(target.place)).ok:
        world.has_written(target, facts)


def copy_from(world: World, source: Backup) -> None:
    to_bucket = world.dice.random() < 0.6
    target = some_bucket(world, but=source) if to_bucket else world.new_backup("copy")
    facts, places = set(source.owed), (source.place, target.place)
    world.will_write(target, facts)
    if perform(world, "copy-backup", *places, *world.key_for(*places)).ok:
        world.has_written(target, facts)


def copy(world: World) -> None:
    if source := some_promised(world):
        copy_from(world, source)


def rehearse(world: World) -> None:
    """The rehearsal reaches the real buckets, and may try its own backup on one of them."""
    if not (source := some_promised(world)):
        return
    buckets = [backup for backup in world.backups if backup.is_bucket]
    target = world.dice.choice(buckets) if buckets and world.dice.random() < 0.4 else None
    how = world.dice.choice([[], ["--follow"]])
    is_live = bool(target and target.place == world.place_of("ledger"))

    def back_up(operate: Run) -> None:
        if target and is_live:
            args = ["backup", target.place, *how, *world.key_for(target.place)]
            world.say(f"    the rehearsal: {' '.join(args)}: {operate(*args, kill_after_s=10)}")

    trial = Trial(world, source, world.acting, world.store, world.folder / world.fresh("rehearsal"))
    trial.ways, trial.afterwards = restoring.LEDGERLESS, back_up
    world.say(f"    rehearsal of {source.name}: {apart(trial.run).result()}")
    for backup in filter(None, (source, target)):
        backup.is_due = True
