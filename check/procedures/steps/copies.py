"""Single backups, copies and rehearsals."""

from collections.abc import Callable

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


def some_target(world: World) -> Backup:
    earlier = world.idle_folders
    if world.dice.random() < 0.5:
        return some_bucket(world)
    if earlier and world.dice.random() < 0.6:
        return world.dice.choice(earlier)
    return world.new_backup("single")


def back_up(world: World, target: Backup) -> None:
    facts = set(world.people.facts)
    world.will_write(target, facts)
    if perform(world, "backup", target.place, *world.key_for(target.place)).ok:
        world.has_written(target, facts)


def single(world: World) -> None:
    back_up(world, some_target(world))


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


def _rehearse(world: World, afterwards: Callable[[Run], None] | None) -> None:
    """Unlike a trial, a rehearsal reaches the real buckets."""
    if not (source := some_promised(world)) or (world.has_lost_bucket and not source.is_bucket):
        return
    trial = Trial(world, source, world.acting, world.store, world.folder / world.fresh("rehearsal"))
    trial.ways, trial.afterwards = restoring.LEDGERLESS, afterwards
    world.say(f"    rehearsal of {source.name}: {apart(trial.run).result()}")
    source.is_due = True


def rehearse(world: World) -> None:
    _rehearse(world, None)


def rehearse_too_far(world: World) -> None:
    """The rehearsal goes on to give an order that names the live cluster's bucket."""
    live = world.backup_at(world.place_of("ledger"))
    if not live or not live.is_bucket:
        return
    key = world.key_for(live.place)
    orders = [["backup", *key], ["backup", "--follow", *key], ["ledger", *key], ["retire-backup"]]
    args = [*world.dice.choice(orders), live.place]

    def give_order(operate: Run) -> None:
        world.say(f"    the rehearsal: {' '.join(args)}: {operate(*args, kill_after_s=10)}")

    _rehearse(world, give_order)
    live.is_due = True
