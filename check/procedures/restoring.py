"""The manual's steps of a restore, for the live cluster and for trials alike."""

from collections.abc import Iterator
from pathlib import Path

from check.procedures.backups import Backup
from check.procedures.machines import Machines, Run, site
from check.procedures.program import Result
from check.procedures.s3.store import Store
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import PATIENCE_S
from check.procedures.world import World

GIVE_UP = "--give-up-messages"
NO_LEDGER = "--without-ledger"
_MISSED = "--missed"
_REPLACE = "--give-up-later-backup"
PLAIN: list[list[str]] = [[], [_MISSED]]
"""Options with which a restore gives nothing up."""
LEDGERLESS = [[NO_LEDGER, *more, *rest] for more in ([], [GIVE_UP]) for rest in PLAIN]
ANY = [*PLAIN, *([GIVE_UP, _REPLACE, *rest] for rest in PLAIN), *LEDGERLESS]


def _spellings(world: World, backup: Backup, names: list[str]) -> Iterator[list[str]]:
    """A folder's restore may need the key to the ledger's bucket, or refuse to be given one."""
    key = ["--credentials", str(world.store.key)]
    silent = sorted({*world.gone, *world.machines.names} - {*names})
    for off in [[], *([["--off", ",".join(silent)]] if silent else [])]:
        yield key + off
        if not backup.is_bucket:
            yield off


def with_old_history(world: World, operate: Run, backup: Backup, store: Store) -> Backup:
    """If the bucket of old history is lost, a folder is restored by way of a new bucket."""
    if backup.is_bucket or not world.has_old_history:
        return backup
    place = store.make_bucket(world.fresh("bucket"))
    if not (copied := operate("copy-backup", backup.place, place, *world.key_for(place))).ok:
        raise BrokenError("unrestorable", f"`verify` passes, but `copy-backup` {copied}")
    return Backup(place, set(backup.owed), was_written=True, is_promised=True)


def begin(
    world: World, operate: Run, backup: Backup, names: list[str], ways: list[list[str]]
) -> tuple[list[str] | None, str]:
    """Tries each way in turn. It gives the one that worked, and how the earlier were refused."""
    refusals: dict[str, None] = {}
    for way in ways:
        count = [str(world.recoveries)] * (_MISSED in way)
        for spelling in _spellings(world, backup, names):
            result = operate("restore", backup.place, *map(site, names), *way, *count, *spelling)
            if result.ok:
                return way, "; ".join(refusals)
            refusals[str(result)] = None
    return None, "; ".join(refusals)


def found(
    machines: Machines,
    operate: Run,
    operator: Path,
    names: list[str],
    copied: Path | None,
    run: Run | None = None,
) -> None:
    """`copied` is the backup's folder as each node has it. A bucket needs none."""
    options = ["--backup", str(copied)] if copied else []
    for name in names:
        joined = machines.join(name, operator / f"{name}.token", *options, run=run)
        if not joined.ok:
            raise BrokenError("unrestorable", f"`restore` exited 0, but `node join` {joined}")
    waited: Result = operate("wait", "--within", str(int(PATIENCE_S)))
    if not waited.ok:
        raise BrokenError("unrestorable", f"`restore` exited 0, but `wait` {waited}")
