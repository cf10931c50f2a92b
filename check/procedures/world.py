"""All that one seed has made so far."""

import itertools
import random
import shutil
from dataclasses import dataclass, field
from pathlib import Path

from check.procedures.backups import Backup, Follower
from check.procedures.fronts import Front
from check.procedures.machines import Machines
from check.procedures.people import People
from check.procedures.program import Program, Result
from check.procedures.s3.store import Store
from check.procedures.waiting import until
from check.record import Line, now

FOUNDERS = ["n1", "n2", "n3"]


@dataclass(frozen=True)
class Operator:
    name: str
    folder: Path
    is_copy: bool = False


def part(status: Line, name: str) -> Line:
    found: Line = status.get(name) or {}
    return found


@dataclass
class World:
    program: Program
    folder: Path
    dice: random.Random
    store: Store
    machines: Machines
    people: People
    hindrances: list[str]
    is_careful: bool
    acting: Operator
    """Whose folder the present step uses."""
    operators: list[Operator]
    """The folders that count, with their copies."""
    revoked: dict[str, list[Operator]] = field(default_factory=dict)
    """The folders that each revocation or rotation has ended, by the name of that fact."""
    front_keys: list[Path] = field(default_factory=list)
    """All but the last have leaked."""
    front: Front | None = None
    backups: list[Backup] = field(default_factory=list)
    gone: list[str] = field(default_factory=list)
    """The nodes that have left."""
    recoveries: int = 0
    """How many restores and `trust-disk`s a folder may have missed."""
    has_old_history: bool = False
    has_lost_bucket: bool = False
    """Whether a bucket is gone that some folder's backup may name for its old history."""
    given_up: set[str] = field(default_factory=set)
    """The facts that a restore or `trust-disk` was allowed to lose."""
    _numbers: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))
    _began: float = field(default_factory=now)

    def say(self, text: str) -> None:
        text = text.replace(f"{self.folder}/", "")
        print(f"{now() - self._began:6.1f} {text}", flush=True)

    def fresh(self, kind: str) -> str:
        return f"{kind}{next(self._numbers)}"

    def order(self, *args: str | Path, kill_after_s: float | None = None) -> Result:
        result = self.program.operate(self.acting.folder, *args, kill_after_s=kill_after_s)
        self.say(f"    {self.acting.folder.name}: {' '.join(map(str, args))}: {result}")
        return result

    def status(self) -> Result:
        return self.program.operate(self.acting.folder, "status")

    def place_of(self, what: str) -> str:
        """Where `status` says that the `ledger`, the `bucket_backup` or the `old_history` is."""
        return str(part(self.status().last, what).get("place") or "")

    def key_for(self, *places: str) -> list[str]:
        needs_key = any("://" in place for place in places)
        return ["--credentials", str(self.store.key)] if needs_key else []

    def hand_over_keys(self, folder: Path) -> None:
        """A folder keeps a bucket's key once a command has been given it."""
        for place in {self.place_of("ledger"), self.place_of("old_history")}:
            if key := self.key_for(place):
                self.program.operate(folder, "verify", place, *key)
        self.program.operate(folder, "status")

    def new_backup(self, kind: str) -> Backup:
        name = self.fresh(kind)
        is_bucket = kind == "bucket"
        place = self.store.make_bucket(name) if is_bucket else str(self.folder / "backups" / name)
        self.backups.append(Backup(place))
        return self.backups[-1]

    def backup_at(self, place: str) -> Backup | None:
        return next((backup for backup in self.backups if backup.place == place), None)

    def forget(self, backup: Backup) -> None:
        self.backups.remove(backup)
        if backup.is_bucket:
            self.store.delete_bucket(backup.place)
        else:
            shutil.rmtree(backup.place, ignore_errors=True)

    def will_write(self, backup: Backup, facts: set[str]) -> None:
        """A command is about to put these facts there, and may replace what was given up."""
        if not backup.was_written:
            backup.owed = (backup.owed or facts) & facts
        backup.owed -= self.given_up
        backup.is_due = True

    def has_written(self, backup: Backup, facts: set[str]) -> None:
        backup.owed = (backup.owed if backup.was_written else set()) | (facts - self.given_up)
        backup.was_written = backup.is_promised = True

    @property
    def followed(self) -> list[Backup]:
        return [backup for backup in self.backups if backup.follower]

    @property
    def idle_folders(self) -> list[Backup]:
        """Single backups, copies, and the folders of followers that have ended."""
        return [it for it in self.backups if not it.is_bucket and not it.follower]

    def follow(self, backup: Backup, operator: Path) -> Follower:
        """Starts a follower there, in the place of any other."""
        if backup.follower:
            backup.follower.kill()
        if self.is_careful:
            self.hand_over_keys(operator)
        self.will_write(backup, set())
        self.say(f"    {operator.name}: backup {backup.place} --follow")
        backup.follower = Follower(self.program, operator, Path(backup.place))
        return backup.follower

    def unfollow(self, backup: Backup) -> None:
        if backup.follower:
            backup.follower.kill()
        backup.follower = None

    def kill_followers(self) -> None:
        for backup in self.followed:
            assert backup.follower
            backup.follower.kill()

    def revive(self) -> None:
        """Starts every node and follower that has ended. A follower needs a node that answers."""
        self.machines.start()
        for backup in self.followed:
            assert backup.follower
            if not backup.follower.is_running():
                until(lambda: self.status().code != 1, 10)
                self.follow(backup, backup.follower.operator)

    def confirm(self, fact: str) -> None:
        self.people.facts[fact] = now()

    def give_up_all_but(self, kept: set[str]) -> None:
        for fact in self.people.facts.keys() - kept:
            self.given_up.add(fact)
            del self.people.facts[fact]
