"""Restores a backup in a private network, as if all nodes had just been lost."""

import functools
import shutil
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from check.procedures import folders, keys, restoring
from check.procedures.backups import Backup
from check.procedures.isolation import cover
from check.procedures.machines import Machines, Run
from check.procedures.people import Outcast
from check.procedures.program import Program
from check.procedures.s3.door import door
from check.procedures.s3.store import Store
from check.procedures.verdicts import BrokenError
from check.procedures.witnesses import Witnesses
from check.procedures.world import FOUNDERS, Operator, World

_NODES = Path("/dev/shm/nodes")
"""Each trial has its own, in memory."""


@dataclass
class Trial:
    """It changes nothing outside its own folder and `store`, which is usually a clone."""

    world: World
    backup: Backup
    operator: Operator
    store: Store
    folder: Path
    restores: bool = True
    """Whether it goes on after `verify`."""
    has_ledger: bool = False
    """Whether `status` has promised a restore with no quarantine."""
    is_alone: bool = False
    """Whether every other bucket is lost too."""
    is_midway: bool = False
    """Whether a command is unfinished. The earlier state may then be restored only on request."""
    is_informed: bool = True
    """Whether the folder or the store can know of removals that the backup lacks."""
    ways: list[list[str]] | None = None
    afterwards: Callable[[Run], None] | None = None

    def run(self) -> str:
        """Gives a few words on how it went. It must be called in an isolated thread."""
        world, self._steps = self.world, list[str]()
        self.folder.mkdir()
        assert world.program.authority
        key = Path(shutil.copy(world.program.authority, self.folder))
        program = Program(world.program.path, key)
        self._own = folders.copy(self.operator.folder, self.folder / "operator")
        self._operate = functools.partial(program.operate, self._own)
        self._machines = Machines(program, _NODES)
        for other in world.backups if self.is_alone else []:
            if other.is_bucket and other is not self.backup:
                self.store.delete_bucket(other.place)
        for other in world.backups:
            if other.place != self.backup.place and Path(other.place).is_dir():
                cover(other.place)
        self._source = self.backup
        self._steps += ["alone"] * self.is_alone
        try:
            with door(self.store.serve):
                if self.operator not in world.operators:
                    self._make_new_folder(program)
                if self._begin():
                    self._look()
        except BrokenError as broken:
            story = (
                f"{self.backup.name}, from {self.operator.folder.name}, {', '.join(self._steps)}"
            )
            broken.add_note(f"in the trial of {story}")
            for log in _NODES.glob("*.log"):
                shutil.copy(log, self.folder)
            raise
        finally:
            self._machines.kill()
        shutil.rmtree(self.folder)
        shutil.rmtree(_NODES)
        return ", ".join(self._steps)

    def _make_new_folder(self, program: Program) -> None:
        self._own = self.folder / "heir"
        added = self._operate("operator", "add", "heir", "--out", self._own)
        self._steps.append(f"operator add {added}")
        if not added.ok:
            raise BrokenError("locked-out", "the authority's key makes no folder without the nodes")
        self._operate = functools.partial(program.operate, self._own)

    def _begin(self) -> bool:
        """Only the original folder can be the ledger, so it is lent until the founding."""
        if self.backup.is_bucket:
            return self._verify_and_restore()
        original = Path(self.backup.place)
        if not original.exists() and not self.backup.is_promised:
            return False
        with ExitStack() as stack:
            if self.backup.follower:
                stack.enter_context(self.backup.follower.frozen())
            stack.callback(folders.put_back, original, folders.copy(original, self.folder / "was"))
            return self._verify_and_restore()

    def _verify_and_restore(self) -> bool:
        world, backup = self.world, self.backup
        verified = self._operate("verify", backup.place, *world.key_for(backup.place))
        self._steps.append(f"verify {verified}")
        is_doubted = backup.is_promised and not verified.ok
        if is_doubted and not self.is_midway:
            raise BrokenError("spoiled", "a backup that was called whole does not verify")
        if not self.restores and not is_doubted:
            return False
        must_restore = verified.ok or is_doubted
        ways = self.ways or (restoring.ANY if must_restore else restoring.PLAIN)
        if self.is_alone or world.has_lost_bucket:
            if not verified.ok and not (is_doubted and backup.is_bucket):
                return False
            self._source = restoring.with_old_history(world, self._operate, backup, self.store)
        way, refusals = restoring.begin(
            world, self._operate, self._source, world.machines.names, ways
        )
        self._steps.append("restore refused" if way is None else " ".join(["restore", *way]))
        if way is None and must_restore:
            raise BrokenError("unrestorable", f"it was called whole, but `restore` {refusals}")
        self.has_ledger &= self._source is backup
        if way and self.has_ledger and restoring.NO_LEDGER in way:
            raise BrokenError("quarantined", f"the ledger was whole, but `restore` {refusals}")
        if way is None:
            return False
        place, names = Path(self._source.place), world.machines.names
        copied = None if self._source.is_bucket else folders.copy(place, self.folder / "backup")
        restoring.found(self._machines, self._operate, self._own, names, copied)
        return True

    def _look(self) -> None:
        world, owed, names = self.world, self.backup.owed, self.world.machines.names
        cluster = self._own / "cluster.json"
        has_moved = not {*names} & {*FOUNDERS}
        witnesses = Witnesses(world.people, self.folder, cluster if has_moved else None)
        witnesses.read(owed)
        outcasts = world.people.outcasts
        self._count_devices([it for it in outcasts if it.fact in owed or self.has_ledger])
        witnesses.shut_out([it for it in outcasts if it.fact in owed or self.is_informed])
        witnesses.stay_closed(owed)
        if self.has_ledger:
            witnesses.need_no_one(world.people.newcomers)
        keys.refuse_operators(world, owed, names[0])
        if len(world.front_keys) > 1 and world.front_keys[-1].name in owed:
            keys.tell_fronts_apart(world, cluster)
        if self.afterwards:
            self.afterwards(self._operate)

    def _count_devices(self, outcasts: list[Outcast]) -> None:
        """A quarantine would keep a phone that is back from reading, but only for three days."""
        for name in [it.chat[1:] for it in outcasts if it.chat.startswith("@")]:
            if self._operate("account", "show", name).last.get("devices", 1) > 1:
                raise BrokenError("readmitted", f"the removed phone is a device of {name} again")
