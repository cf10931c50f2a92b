"""The record, arranged by command: each with its input, output and times.

A start is taken before the act and an answer after it, so "A was answered before B began" is never
wrongly true.
"""

from __future__ import annotations

import math
from dataclasses import asdict, dataclass, field
from pathlib import Path

from check import record
from check.record import Line

NEVER = math.inf


@dataclass(eq=False)
class Call:
    """One process. `about` says what the recorder meant by it, in fields that need no parsing."""

    n: int
    home: str
    args: list[str]
    about: Line
    start: float
    end: float = NEVER
    code: int | None = None
    signal: int = 0
    signalled: float = NEVER
    inputs: list[tuple[float, str]] = field(default_factory=list)
    outputs: list[tuple[float, Line]] = field(default_factory=list)
    errors: str = ""

    @property
    def verb(self) -> str:
        return self.args[0]

    @property
    def rows(self) -> list[Line]:
        return [row for _, row in self.outputs]

    @property
    def last(self) -> Line:
        return self.outputs[-1][1] if self.outputs else {}

    def __str__(self) -> str:
        return f"`{' '.join(self.args)[:50]}` on {self.home} (call {self.n}, at {self.start:.1f} s)"


@dataclass
class Record:
    calls: list[Call]
    notes: list[Line]

    def noted(self, what: str) -> list[Line]:
        return [note for note in self.notes if note["what"] == what]


def load(path: Path) -> Record:
    calls: dict[int, Call] = {}
    notes: list[Line] = []
    for event in record.load(path):
        match event:
            case record.Called(t, n, home, args, about):
                calls[n] = Call(n, home, args, about, t)
            case record.Fed(t, n, text):
                calls[n].inputs.append((t, text))
            case record.Said(t, n, line):
                calls[n].outputs.append((t, line))
            case record.Signalled(t, n, signal) if calls[n].signal != 9:
                calls[n].signal, calls[n].signalled = signal, min(t, calls[n].signalled)
            case record.Ran(t, call=n, code=code, stderr=stderr):
                calls[n].end, calls[n].code, calls[n].errors = t, code, " ".join(stderr.split())
            case record.Note(t, what, fields):
                notes.append({"t": t, "what": what, **fields})
            case record.Expected() | record.Searched() | record.Task():
                notes.append({"what": type(event).__name__.lower(), **asdict(event)})
    return Record(sorted(calls.values(), key=lambda call: call.start), notes)
