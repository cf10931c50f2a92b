"""What the recorder's threads share: the cluster, the people, their groups and the dice."""

from __future__ import annotations

import itertools
import random
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from check.drive.device import WORD
from check.drive.program import Setting, spawn
from check.record import Line, Ran
from check.soak.drive.cluster import SetupError, SoakCluster
from check.soak.drive.home import WRECKED, Gate, Home

T = TypeVar("T")
FILLERS = ["", "walk", "Ünï 🏮 e\u0301", '"quoted" \\n', "\x1b[31m\u202e", "<b>x</b>\t", "-" * 90]


@dataclass
class Person:
    name: str
    shares: list[str]
    homes: list[Home]
    lock: threading.RLock = field(default_factory=threading.RLock)
    recent: deque[tuple[str, str, str]] = field(default_factory=lambda: deque(maxlen=12))
    blocks: str = ""
    is_stuck: bool = False
    """Its last link lacked votes or room, which the shares can mend."""


@dataclass
class Group:
    id: str
    admin: str
    members: set[str]
    invited: list[str]
    juniors: list[str] = field(default_factory=list)
    """The other admins, in the order of their appointment."""


@dataclass(frozen=True)
class Plan:
    program: Path
    old_program: Path | None
    """A release that the run begins with, and then upgrades."""
    seed: int
    nodes: int
    replicas: int
    seconds: float
    faults: list[str]
    fronts: int
    minio: Path | None
    """A server for the bucket that has the ledger, the backup and old history."""
    settings: list[str]


class World:
    def __init__(self, cluster: SoakCluster, setting: Setting, plan: Plan) -> None:
        self.cluster, self.setting, self.recorder = cluster, setting, setting.record
        self.plan, self.faults = plan, set(plan.faults)
        self.files: list[tuple[str, str, str]] = []  # each one's sender, chat and message
        self.people: dict[str, Person] = {}  # under steady load
        self.extras: list[Person] = []  # who act in one story only
        self.groups: list[Group] = []
        self.homes: list[Home] = []
        self.thieves: list[Home] = []
        self.revoked: list[Path] = []  # operators' folders
        self.ending = threading.Event()
        self.losses = Gate()  # Shut while nothing may be removed, left or forgotten.
        self._tokens, self._homes = itertools.count(1), itertools.count(1)

    def dice(self, *purpose: object) -> random.Random:
        return random.Random(repr((self.plan.seed, purpose)))

    def text(self) -> str:
        """A text that no other send has. Its token is the word `m<number>z`."""
        number = next(self._tokens)
        return f"{WORD} m{number}z {FILLERS[number % len(FILLERS)]}."

    def home(self, account: str, role: str, fronted: bool | None = None) -> Home:
        """Unless it is told, every third one uses the front."""
        number = next(self._homes)
        fronted = number % 3 == 0 if fronted is None else fronted
        link = self.cluster.link if fronted else ""
        self.homes.append(home := Home(self.setting, f"{account}.{number}", account, role, link))
        return home

    def everyone(self) -> list[Person]:
        return [*self.people.values(), *self.extras]

    def spawn(self, job: Callable[..., object], *args: object) -> threading.Thread:
        def guarded() -> None:
            try:
                job(*args)
            except Exception:
                self.recorder.note("recorder_error", trace=traceback.format_exc()[-1500:])

        return spawn(guarded)


def persist(attempt: Callable[[], Ran], done: Callable[[Ran], bool], secs: int) -> Ran:
    """Repeats a command, as its user would, until it is done or the time is up."""
    began = time.monotonic()
    while not done(result := attempt()):
        if time.monotonic() > began + (min(secs, 5) if WRECKED.is_set() else secs):
            break
        time.sleep(0.5)
    return result


def succeed(attempt: Callable[[], Ran], secs: int = 60) -> Ran:
    return persist(attempt, lambda result: result.code == 0, secs)


def must(attempt: Callable[[], Ran]) -> Line:
    """The last line of a command without which a fault can't be staged."""
    if (ran := succeed(attempt)).code != 0:
        raise SetupError(f"{ran.args} on {ran.home} exited {ran.code}: {ran.stderr} {ran.last}")
    return ran.last


def each(job: Callable[[T], object], items: Iterable[T]) -> None:
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(job, items))
