"""The record: all that the driver did and was told, as JSON lines. Times are Unix seconds."""

import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, get_args

Line = dict[str, Any]
"""One object that the program printed."""

Stage = Literal["awake", "asleep", "killed", "rebuilt", "rewound", "removing", "removed"]
Phase = Literal[
    "fault", "degraded", "no-majority", "majority-dead", "mending", "healed", "restarting"
]
Condition = Literal["whole", "fellow ailing", "own disk hung", "no majority"]
"""What is true of a node's cluster, as the driver has arranged it."""

VERSION = 2
GLANCE = 50
"""How many lines a `Read` with `current_at` asks for."""
_OFFSET_S = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps."""
    return round(time.monotonic() + _OFFSET_S, 4)


@dataclass(slots=True)
class Enrolled:
    """A home holds a device of an account."""

    t: float
    home: str
    account: str
    device: str


@dataclass(slots=True)
class Staged:
    """Something was done to a home. `removed` means that its removal was reported confirmed."""

    t: float
    home: str
    stage: Stage


@dataclass(slots=True)
class Sent:
    """A text is about to be handed to `send`. No two texts are alike."""

    t: float
    home: str
    chat: str
    text: str
    timeout_s: float


@dataclass(slots=True)
class Answered:
    """What `send` printed for a text. A send under a key may be tried, and answered, again."""

    t: float
    text: str
    line: Line
    keyed: bool = False


@dataclass(slots=True)
class Printed:
    """A line of `watch` or `sync`."""

    t: float
    home: str
    line: Line
    owner: str = ""
    """For `ready`: names the process that ran the device when the line was read."""


@dataclass(slots=True)
class Ran:
    """A command ended. `code` is None if it hung. Streams' lines are recorded apart."""

    t: float
    began: float
    home: str
    args: list[str]
    code: int | None
    lines: list[Line]
    stderr: str
    owner: str = ""
    """Names the process that ran the device from before the command to after it, if one did."""
    call: int = 0

    @property
    def last(self) -> Line:
        return self.lines[-1] if self.lines else {}


@dataclass(slots=True)
class Called:
    """A command began. `about` says what the driver meant by it, in fields that need no parsing."""

    t: float
    call: int
    home: str
    args: list[str]
    about: Line


@dataclass(slots=True)
class Fed:
    """A line is about to be written to a command."""

    t: float
    call: int
    text: str


@dataclass(slots=True)
class Said:
    """A command printed a line."""

    t: float
    call: int
    line: Line


@dataclass(slots=True)
class Signalled:
    """A command is about to be sent a signal."""

    t: float
    call: int
    signal: int


@dataclass(slots=True)
class Note:
    """Anything else that a soak run did or found."""

    t: float
    what: str
    fields: Line


@dataclass(slots=True)
class Membership:
    """An account came into a conversation or went out, at some time since `began`."""

    t: float
    began: float
    chat: str
    account: str
    inside: bool


@dataclass(slots=True)
class Task:
    """A change was repeated until it was done, or until the driver gave up."""

    t: float
    began: float
    name: str
    done: bool


@dataclass(slots=True)
class Read:
    """A conversation's `history`. It is `final` if all sends had ended by then."""

    t: float
    home: str
    chat: str
    lines: list[Line]
    final: bool
    current_at: float | None = None
    """If set, these are only the last lines, read without a sync. A `status` that was begun at
    that time had just said `current`."""


@dataclass(slots=True)
class Polled:
    """The `status` of each live device of an account, once they agreed or time was up."""

    t: float
    account: str
    statuses: dict[str, Line]


@dataclass(slots=True)
class Searched:
    """A node's or a home's files were searched for the word that every text begins with."""

    t: float
    node: str
    hits: list[str]


@dataclass(slots=True)
class Expected:
    """One step of a script: what the docs promise, and both outcomes as JSON."""

    t: float
    promise: str
    got: str
    want: str


@dataclass(slots=True)
class Surveyed:
    """How `cluster status` ended, and which nodes were dead or hung from its start to its end."""

    t: float
    began: float
    dead: list[str]
    code: int
    replicas: dict[str, int]
    """For each node, how many replicas it has that are voting members of their shards."""
    wanted: int
    waiting: list[str]
    """The nodes that say that they wait for something, or that the cluster's map is not whole."""
    backup: Line | None = None
    listening: bool = True
    """Whether some node kept a connection to its port open from start to end."""


@dataclass(slots=True)
class Probed:
    """A running node's answers to the three health checks. 0 stands for none."""

    t: float
    node: str
    condition: Condition
    alive: int
    ready: int
    safe_to_stop: int


@dataclass(slots=True)
class Stopped:
    """A node was sent SIGTERM at `began`, and has ended."""

    t: float
    began: float
    node: str


@dataclass(slots=True)
class Barred:
    """Something that the docs forbid was tried. What the program `said` must hold `cause`."""

    t: float
    began: float
    attempt: str
    code: int | None
    said: str
    cause: str


@dataclass(slots=True)
class Misplaced:
    """Nodes were started under a name or on data not their own. `wanted` of them must end."""

    t: float
    began: float
    attempt: str
    wanted: int
    ended: list[tuple[int, str]]
    """The exit code and the last words of each that did."""
    cause: str


@dataclass(slots=True)
class Followed:
    """A following backup's state from now on."""

    t: float
    state: Literal["starting", "ready", "stopping", "dead"]
    keeps_ledger: bool = True


@dataclass(slots=True)
class Restarted:
    """All nodes were down at once after `began`, and are whole again."""

    t: float
    began: float


@dataclass(slots=True)
class Confirmed:
    """A removal that was first asked for at `began` was reported confirmed."""

    t: float
    began: float
    name: str
    backed_up: bool


@dataclass(slots=True)
class Restored:
    """The nodes were lost, and founded anew from a backup that owes all before `backup_t`."""

    t: float
    backup_t: float


@dataclass(slots=True)
class Mark:
    """The cluster's condition from now on."""

    t: float
    phase: Phase
    name: str = ""


Event = (
    Enrolled
    | Staged
    | Sent
    | Answered
    | Printed
    | Ran
    | Called
    | Fed
    | Said
    | Signalled
    | Note
    | Membership
    | Task
    | Read
    | Polled
    | Searched
    | Expected
    | Surveyed
    | Probed
    | Stopped
    | Barred
    | Misplaced
    | Followed
    | Restarted
    | Confirmed
    | Restored
    | Mark
)
_KINDS = {kind.__name__: kind for kind in get_args(Event)}


class Recorder:
    """Appends events to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w")
        self._lock = threading.Lock()
        self._file.write(json.dumps({"version": VERSION}) + "\n")

    def add(self, event: Event) -> None:
        fields = {name: getattr(event, name) for name in event.__match_args__}
        text = json.dumps({"kind": type(event).__name__, **fields})
        with self._lock:
            self._file.write(text + "\n")

    def note(self, what: str, **fields: object) -> None:
        self.add(Note(now(), what, fields))

    def expect(self, promise: str, got: object, want: object) -> None:
        outcomes = (json.dumps(outcome, sort_keys=True) for outcome in (got, want))
        self.add(Expected(now(), promise, *outcomes))

    def close(self) -> None:
        with self._lock:
            self._file.close()


def load(path: Path) -> Iterator[Event]:
    """The events of a record, in the order written."""
    with path.open() as file:
        if json.loads(file.readline()) != {"version": VERSION}:
            raise ValueError(f"{path} is not a record of version {VERSION}")
        for text in file:
            fields = json.loads(text)
            yield _KINDS[fields.pop("kind")](**fields)


def load_marks(path: Path) -> Iterator[Mark | Restarted]:
    """Marks written by whoever injects faults from outside: `TIME PHASE [NAME]` a line."""
    phases: dict[str, Phase] = {phase: phase for phase in get_args(Phase)}
    for text in filter(str.strip, path.read_text().splitlines()):
        when, phase, *name = text.split()
        if phase == "all-restarted":
            yield Restarted(float(when), float(when))
        elif phase in phases:
            yield Mark(float(when), phases[phase], " ".join(name))
        else:
            raise ValueError(f"{path}: {phase!r} is not {', '.join(phases)} or all-restarted")
