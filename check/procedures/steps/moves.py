"""Continuous backups begin, move and end, and so do the ledger and old history."""

from check.procedures import judge
from check.procedures.backups import Backup
from check.procedures.hindrances import perform
from check.procedures.program import Result
from check.procedures.steps.copies import some_bucket
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.procedures.world import World, part

_MOVING_S = 8
"""History is given this long to leave the disks. No promise says how soon it does."""


def _must_be_at(world: World, target: Backup, *parts: str) -> None:
    if not until(lambda: all(world.place_of(what) == target.place for what in parts)):
        evidence = f"the command exited 0, but {target.name} lacks one of {', '.join(parts)}"
        raise BrokenError("undone", f"{evidence}: {judge.brief(world.status())}")


def start_follower(world: World, backup: Backup) -> None:
    """Like a supervisor, it starts the follower again if that ends before it is ready."""

    def is_ready() -> bool:
        if not backup.follower or not backup.follower.is_running():
            world.follow(backup, world.acting.folder)
        return bool(backup.follower and backup.follower.keeps_up())

    world.unfollow(backup)
    if not until(is_ready, 10):
        # It may lack the key to the bucket of old history.
        world.hand_over_keys(world.acting.folder)
        world.follow(backup, world.acting.folder)


def follower(world: World) -> None:
    if len(world.followed) < 2:
        start_follower(world, world.new_backup("follower"))


def reuse_folder(world: World) -> None:
    """A follower starts on a folder that has been idle. It may refuse, but must not spoil it."""
    if len(world.followed) > 1 or not world.idle_folders:
        return
    backup = world.dice.choice(world.idle_folders)
    world.hand_over_keys(world.acting.folder)
    started = world.follow(backup, world.acting.folder)
    until(lambda: started.keeps_up() or not started.is_running())
    if not started.is_running():
        world.say(f"    it has ended: {started.said()[-200:].strip()}")
        world.unfollow(backup)


def restart_follower(world: World) -> None:
    if world.followed:
        backup = world.dice.choice(world.followed)
        world.unfollow(backup)
        world.people.write(4, 2500)
        start_follower(world, backup)


def follow_in(world: World, target: Backup) -> None:
    world.will_write(target, set(world.people.facts))
    if perform(world, "backup", target.place, "--follow", *world.key_for(target.place)).ok:
        _must_be_at(world, target, "ledger", "bucket_backup")


def bucket(world: World) -> None:
    follow_in(world, some_bucket(world))


def ledger(world: World) -> None:
    """The nodes' backup goes along to another bucket."""
    to_folder = world.followed and world.dice.random() < 0.5
    target = world.dice.choice(world.followed) if to_folder else some_bucket(world)
    takes_backup = target.is_bucket and world.place_of("bucket_backup")
    world.will_write(target, set(world.people.facts))
    if perform(world, "ledger", target.place, *world.key_for(target.place)).ok:
        _must_be_at(world, target, "ledger", *(["bucket_backup"] if takes_backup else []))


def move_history(world: World, target: Backup) -> Result:
    options = ["--unsafe-keep-ms", "500", *world.dice.choice([[], ["--durable"]])]
    world.will_write(target, set(world.people.facts))
    world.has_old_history = True
    for backup in world.followed:
        backup.is_promised &= "--durable" not in options and len(world.followed) == 1
    moved = perform(world, "history", target.place, *options, *world.key_for(target.place))
    if moved.ok:
        _must_be_at(world, target, "ledger", "bucket_backup", "old_history")
        for backup in world.followed:
            if backup.follower and backup.follower.operator != world.acting.folder:
                world.hand_over_keys(backup.follower.operator)
        if "--durable" in options or world.followed:
            until(lambda: part(world.status().last, "old_history").get("moved_bytes"), _MOVING_S)
    return moved


def history(world: World) -> None:
    move_history(world, some_bucket(world))


def give_up(world: World, backup: Backup) -> None:
    """Retires a continuous backup, and starts a follower if no other is left."""
    had_follower = bool(backup.follower)
    world.unfollow(backup)
    backup.is_due = True
    perform(world, "retire-backup", backup.place)
    # A follower that has just died may still count as running.
    if had_follower and not until(lambda: _is_retired(world, backup)):
        raise BrokenError("stuck", f"{backup.name} can't be retired")
    # In 0.6.0, `status` goes on missing the last follower.
    is_needed = not world.place_of("bucket_backup") or (had_follower and world.is_careful)
    if is_needed and not world.followed:
        start_follower(world, world.new_backup("follower"))


def _is_retired(world: World, backup: Backup) -> bool:
    paths = [it["path"] for it in world.status().last.get("followers", [])]
    return backup.place not in paths or world.order("retire-backup", backup.place).ok


def retire(world: World) -> None:
    in_use = [*world.followed, *filter(None, [world.backup_at(world.place_of("ledger"))])]
    if in_use:
        give_up(world, world.dice.choice(in_use))
