"""Runs one command of the program, and may kill it on the way."""

import functools
import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

from check.drive.program import HANG_S
from check.procedures.verdicts import BrokenError
from check.record import Line

_PANIC = 101


@dataclass(frozen=True)
class Result:
    code: int | None
    """There is none if the command was killed."""
    lines: list[Line]
    said: str

    @property
    def ok(self) -> bool:
        return self.code == 0

    @property
    def last(self) -> Line:
        return self.lines[-1] if self.lines else {}

    def __str__(self) -> str:
        outcome = "was killed" if self.code is None else f"exited {self.code}"
        return outcome if self.ok or not self.said else f"{outcome} ({self.said[-400:]})"


@dataclass(frozen=True)
class Program:
    path: Path
    authority: Path | None = None
    """The authority's key, once it has left the founder's folder."""

    def start(self, *args: str | Path, output: int = subprocess.PIPE) -> subprocess.Popen[str]:
        env = {"PATH": os.environ["PATH"]}
        if self.authority:
            env["LANTERNPOST_AUTHORITY"] = str(self.authority)
        argv = [self.path, "--json", *args]
        return subprocess.Popen(
            argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, text=True, env=env
        )

    def run(self, *args: str | Path, kill_after_s: float | None = None) -> Result:
        process = self.start(*args)
        try:
            printed, said = process.communicate(timeout=kill_after_s or HANG_S)
        except subprocess.TimeoutExpired:
            process.kill()
            printed, said = process.communicate()
        code = process.returncode
        lines = [json.loads(text) for text in printed.split("\n")[:-1]]
        result = Result(None if code < 0 else code, lines, " ".join(said.split()))
        words = " ".join(map(str, args))
        if code == _PANIC:
            raise BrokenError("crashed", f"`{words}` {result}")
        if result.code is None and not kill_after_s:
            raise BrokenError("stuck", f"`{words}` had not ended after {HANG_S} s, and {result}")
        return result

    def operate(self, folder: Path, *args: str | Path, kill_after_s: float | None = None) -> Result:
        return self.run("cluster", "--operator", folder, *args, kill_after_s=kill_after_s)

    def offers(self, command: str, option: str) -> bool:
        return option in _help(self.path, command)


@functools.cache
def _help(program: Path, command: str) -> str:
    argv: list[str | Path] = [program, "cluster", command, "--help"]
    return subprocess.run(argv, capture_output=True, text=True, check=True).stdout
