"""What each backup owes, and the process that may be following into it."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from check.procedures.program import Program


class Follower:
    def __init__(self, program: Program, operator: Path, folder: Path, *options: str) -> None:
        self.operator, self.log = operator, folder.with_suffix(".log")
        with self.log.open("a") as log:
            self._from = log.tell()
            args = ["cluster", "--operator", str(operator), "backup", str(folder), "--follow"]
            self._process: subprocess.Popen[str] = program.start(
                *args, *options, output=log.fileno()
            )

    def is_running(self) -> bool:
        return self._process.poll() is None

    def said(self) -> str:
        return self.log.read_bytes()[self._from :].decode()

    def keeps_up(self) -> bool:
        said = self.said()
        good = max(said.rfind(f'"event":"{event}"') for event in ("ready", "caught_up"))
        is_ready = '"event":"ready"' in said
        return self.is_running() and is_ready and good > said.rfind('"event":"behind"')

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    @contextmanager
    def frozen(self) -> Iterator[None]:
        if self.is_running():
            self._process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)


@dataclass(eq=False)
class Backup:
    place: str
    """A folder's path, or a bucket's URL."""
    owed: set[str] = field(default_factory=set)
    """The facts that a restore must have if `verify` passes."""
    was_written: bool = False
    """Until a command has called it whole, it owes only what every unfinished one was to write."""
    is_promised: bool = False
    """Whether a command has called it whole, and the check has not damaged it since."""
    is_due: bool = False
    """Whether a step has had to do with it since it was last restored."""
    follower: Follower | None = None

    @property
    def is_bucket(self) -> bool:
        return "://" in self.place

    @property
    def name(self) -> str:
        return self.place.rsplit("/", 1)[1]
