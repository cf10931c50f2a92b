"""A bucket that was whole before a step must have been whole after each write of that step."""

from collections.abc import Iterator
from contextlib import contextmanager

from check.procedures.backups import Backup
from check.procedures.isolation import apart
from check.procedures.trial import Trial
from check.procedures.verdicts import BrokenError
from check.procedures.world import World

_VERIFIED = 12
"""So many moments of a step are verified."""


@contextmanager
def whole_throughout(world: World) -> Iterator[None]:
    """The store is wound back to some of those moments, and one of them may get a trial."""
    whole = {it: set(it.owed) for it in world.backups if it.is_bucket and it.is_promised}
    since = world.store.writes
    yield
    if world.store.harmed_at > since:
        return
    buckets = [backup for backup in whole if backup in world.backups]
    moments = [(it, at) for it in buckets for at in world.store.moments(it.place, since)]
    is_eventful = len(moments) > 2 * _VERIFIED
    for number in range(min(_VERIFIED, len(moments))):
        backup, at = moments.pop(int(world.dice.random() * len(moments)))
        then = Backup(backup.place, whole[backup] - world.given_up, is_promised=True)
        folder = world.folder / world.fresh("t")
        trial = Trial(world, then, world.acting, world.store.clone(at), folder, is_informed=False)
        trial.restores, trial.is_midway = is_eventful and number == 0, True
        try:
            # A moment that does not verify has had a whole trial, and the next would be alike.
            if "restore" in apart(trial.run).result() and not trial.restores:
                return
        except BrokenError as broken:
            broken.add_note(f"just after {world.store.describe(at)}, in the middle of that step")
            raise
