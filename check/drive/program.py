"""Starts `lanternpost` commands on one home, and records how each ends."""

import itertools
import json
import os
import subprocess
import tempfile
import threading
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from check.record import Line, Ran, Recorder, now

HANG_S = 90.0
"""A command that has all its input and takes this long has hung."""
KEY = "a key for throwaway homes, and for no others"
_numbers = itertools.count(1)


@dataclass(frozen=True)
class Setting:
    """What all devices of a run share."""

    program: Path
    cluster: Path
    folder: Path
    record: Recorder
    rate_per_s: float
    second_folder: Path | None = None
    """Takes about half of the homes, when one disk is too small for them all."""
    gave_up: threading.Event = field(default_factory=threading.Event)
    """Set once the run has failed, so that the rest of it need not wait long."""

    def path_of(self, home: str) -> Path:
        if self.second_folder and zlib.crc32(home.encode()) % 2:
            return self.second_folder / home
        return self.folder / "homes" / home


class Command:
    """One running command."""

    def __init__(self, setting: Setting, home: str, args: Sequence[str]) -> None:
        self._record, self._home, self._args = setting.record, home, list(args)
        self.number, self._began = next(_numbers), now()
        self._lock_file = setting.path_of(home) / "owner"
        self._first_owner = self.owner()
        self._stderr = tempfile.TemporaryFile()  # noqa: SIM115 (closed by `finish`)
        self._hung = False
        self._watchdog = threading.Timer(HANG_S, self._give_up)
        self._watchdog.daemon = True
        self.process = subprocess.Popen(
            [setting.program, "--json", "--home", setting.path_of(home), *args],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._stderr,
            bufsize=0,
            env={**os.environ, "LANTERNPOST_KEY": KEY},
        )

    def write(self, text: str) -> None:
        assert self.process.stdin
        with suppress(BrokenPipeError):
            self.process.stdin.write(text.encode(errors="surrogateescape") + b"\n")

    def expect_end(self) -> None:
        """Ends its input, and starts the wait after which it has hung."""
        assert self.process.stdin
        self.process.stdin.close()
        self._watchdog.start()

    def lines(self) -> Iterator[Line]:
        assert self.process.stdout
        with self.process.stdout as raw, open(raw.fileno(), "rb", closefd=False) as stdout:
            # A killed process may leave half a line.
            yield from (json.loads(text) for text in stdout if text.endswith(b"\n"))

    def finish(self, lines: list[Line]) -> Ran:
        code = self.process.wait()
        self._watchdog.cancel()
        with self._stderr as file:
            file.seek(0)
            stderr = file.read().decode(errors="replace")[-2000:]
        outcome = None if self._hung else code
        owner = self._first_owner if self.owner() == self._first_owner else ""
        ran = Ran(
            now(), self._began, self._home, self._args, outcome, lines, stderr, owner, self.number
        )
        self._record.add(ran)
        return ran

    def owner(self) -> str:
        """Each process that comes to run the device writes a new name into this file."""
        try:
            return self._lock_file.read_text()
        except OSError:
            return ""

    def _give_up(self) -> None:
        self._hung = True
        self.process.kill()


def operate(program: Path, operator: Path, *args: str) -> subprocess.CompletedProcess[str]:
    """Runs a `cluster` command."""
    argv: list[str | Path] = [program, "--json", "cluster", "--operator", operator, *args]
    return subprocess.run(argv, capture_output=True, text=True, timeout=HANG_S)


def spawn(work: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread
