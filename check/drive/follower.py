"""`cluster backup --follow`, and `cluster verify` on its folder."""

import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Literal

from check.drive.cluster import Operator
from check.drive.device import search
from check.drive.nodes import WHOLE_S
from check.record import Followed, Task, now

STOP_S = 10.0
"""Longer than the 8 s after which a backup counts as stopped."""


class Follower:
    def __init__(self, operator: Operator, folder: Path) -> None:
        self._operator, self._record, self.folder = operator, operator.record, folder
        self._log = folder.with_suffix(".log")
        self._process: subprocess.Popen[bytes] | None = None
        self._keeps_ledger = False

    def start(self) -> None:
        """Returns once it is ready. As a supervisor would, it tries again if no node answers."""
        argv: list[str | Path] = [self._operator.program, "--json", "cluster", "backup"]
        argv += [self.folder, "--follow", "--operator", self._operator.credentials]
        began, earlier = now(), self._readies()
        self._record.add(Followed(began, "starting"))
        while not (ready := self._readies() > earlier) and now() < began + WHOLE_S:
            if not self._process or self._process.poll() is not None:
                with self._log.open("ab") as log:
                    self._process = subprocess.Popen(argv, stdout=log, stderr=log)
            time.sleep(0.1)
        self._record.add(Task(now(), began, "start a following backup", ready))
        self._note("ready")

    def take_the_ledger(self) -> None:
        self._record.add(Followed(now(), "starting"))
        self._operator.operate("ledger", str(self.folder)).check_returncode()
        self._note("ready")

    def _note(self, state: Literal["ready", "dead"]) -> None:
        if state == "ready":
            ledger = json.loads(self._operator.operate("status").stdout or "{}").get("ledger", {})
            self._keeps_ledger = ledger.get("place") == str(self.folder.resolve())
        self._record.add(Followed(now(), state, self._keeps_ledger))

    def kill(self) -> None:
        if self._process:
            self._record.expect(
                "a following backup outlasts every fault", self._process.poll(), None
            )
            self._record.add(Followed(now(), "stopping"))
            self._process.kill()
            self._process.wait()
            self._process = None
            self._note("dead")

    def retire(self) -> None:
        """Kills it, and lets changes go on without it."""
        self.kill()
        if self._keeps_ledger:
            self._operator.operate("retire-backup", str(self.folder)).check_returncode()
            self._record.add(Followed(now(), "stopping"))

    def verify(self) -> None:
        """The folder passes while it grows. A copy with one bit of its log flipped does not."""
        ran = self._operator.operate("verify", str(self.folder))
        self._record.expect("a growing backup verifies", (ran.returncode, ran.stderr), (0, ""))
        copy = self.folder.with_suffix(".damaged")
        copy.mkdir()
        for path in [
            self.folder / "backup.json",
            *self.folder.glob("log-*"),
            *self.folder.glob("shard-*"),
        ]:
            shutil.copy(path, copy)
        self._record.expect(
            "its copy verifies", self._operator.operate("verify", str(copy)).returncode, 0
        )
        log = max(copy.glob("log-*"), key=lambda path: path.stat().st_size)
        content = bytearray(log.read_bytes())
        content[len(content) // 4] ^= 1
        log.write_bytes(content)
        code = self._operator.operate("verify", str(copy)).returncode
        self._record.expect("a damaged backup does not verify", code, 1)
        self._record.add(
            search("the backup", [*copy.iterdir(), *self.folder.glob("ledger-*/**/*")])
        )
        shutil.rmtree(copy)

    def _readies(self) -> int:
        return self._log.read_text().count('"event":"ready"') if self._log.exists() else 0
