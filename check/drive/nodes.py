"""A three-node `lanternpost dev` cluster, and the faults that one machine can inject."""

import json
import os
import random
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from check.drive.device import WORD
from check.record import Line, Mark, Phase, Recorder, Searched, Task, now

FAULT_S = 3.0
OUTAGE_S = 6.0
CALM_S = 3.0


class Node:
    def __init__(self, entry: Line, folder: Path) -> None:
        self.name: str = entry["name"]
        self.data = Path(entry["data"])
        self._argv: list[str] = entry["argv"]
        self._log = folder / f"{self.name}.log"
        self._old = folder / f"{self.name}.old"
        self._pidfd: int | None = os.pidfd_open(entry["pid"])
        self._child: subprocess.Popen[bytes] | None = None

    def signal(self, number: int) -> None:
        if self._pidfd is not None and not select.select([self._pidfd], [], [], 0)[0]:
            signal.pidfd_send_signal(self._pidfd, number)

    def kill(self) -> None:
        if self._pidfd is not None:
            self.signal(signal.SIGKILL)
            select.select([self._pidfd], [], [])
            os.close(self._pidfd)
            self._pidfd = None
        if self._child:
            self._child.wait()

    def start(self) -> None:
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(self._argv, stdout=log, stderr=log)
        self._pidfd = os.pidfd_open(self._child.pid)

    def copy_disk(self) -> None:
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(self.data, self._old)
        self.signal(signal.SIGCONT)

    def put_disk_back(self) -> None:
        shutil.rmtree(self.data)
        self._old.rename(self.data)


class Faults:
    """Each fault takes the three nodes in a random order, and leaves them all running."""

    def __init__(self, nodes: list[Node], whole: Callable[[], bool], record: Recorder) -> None:
        self._nodes, self._whole, self._record = nodes, whole, record

    def inject(self, seconds: float, seed: int) -> None:
        """Injects every fault once, and goes round again while there is time."""
        rng, until = random.Random(seed), now() + seconds
        faults = [self._kill, self._freeze, self._wipe, self._roll_back, self._two_stale]
        faults += [self._lose_majority, self._kill_all]
        while True:
            for fault in rng.sample(faults, len(faults)):
                time.sleep(CALM_S)
                self._mark("fault", fault.__name__.strip("_").replace("_", " "))
                fault(*rng.sample(self._nodes, 3))
                self._mark("healed")
                began, whole = now(), self._whole()
                self._record.add(Task(now(), began, "cluster wait", whole))
            if now() + len(faults) * (CALM_S + OUTAGE_S) > until:
                break
        time.sleep(CALM_S)

    def search_disks(self) -> None:
        for node in self._nodes:
            node.kill()
            files = (path for path in node.data.parent.rglob("*") if path.is_file())
            hits = [str(path) for path in files if WORD.encode() in path.read_bytes()]
            self._record.add(Searched(now(), node.name, hits))

    def _kill(self, a: Node, _b: Node, _c: Node) -> None:
        a.kill()
        time.sleep(FAULT_S)
        a.start()

    def _freeze(self, a: Node, _b: Node, _c: Node) -> None:
        a.signal(signal.SIGSTOP)
        time.sleep(FAULT_S)
        a.signal(signal.SIGCONT)

    def _wipe(self, a: Node, _b: Node, _c: Node) -> None:
        a.kill()
        shutil.rmtree(a.data)
        a.data.mkdir()
        a.start()

    def _roll_back(self, a: Node, _b: Node, _c: Node) -> None:
        a.copy_disk()
        time.sleep(FAULT_S)
        a.kill()
        a.put_disk_back()
        a.start()

    def _two_stale(self, a: Node, b: Node, c: Node) -> None:
        """Only `a` and `b` hold the newest messages. Then `a` forgets them, and `b` is away."""
        a.copy_disk()
        c.kill()
        time.sleep(FAULT_S)
        b.signal(signal.SIGSTOP)
        a.kill()
        a.put_disk_back()
        a.start()
        c.start()
        self._outage("no-majority")
        b.signal(signal.SIGCONT)

    def _lose_majority(self, a: Node, b: Node, _c: Node) -> None:
        self._kill_together(a, b)

    def _kill_all(self, a: Node, b: Node, c: Node) -> None:
        self._kill_together(a, b, c)

    def _kill_together(self, *nodes: Node) -> None:
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.kill()
        self._outage("majority-dead")
        for node in nodes:
            node.start()

    def _outage(self, phase: Phase) -> None:
        self._mark(phase)
        time.sleep(OUTAGE_S)
        self._mark("mending")

    def _mark(self, phase: Phase, name: str = "") -> None:
        self._record.add(Mark(now(), phase, name))


@contextmanager
def dev_cluster(program: Path, folder: Path, record: Recorder) -> Iterator[Faults]:
    def whole() -> bool:
        wait = ["cluster", "--operator", str(folder / "operator"), "wait", "--within", "60"]
        return subprocess.run([program, *wait], capture_output=True, timeout=90).returncode == 0

    nodes: list[Node] = []
    argv: list[str | Path] = [program, "dev", "--dir", folder]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as dev:
        try:
            assert dev.stdout
            if not any(line.startswith(b"ready") for line in dev.stdout):
                raise RuntimeError("`lanternpost dev` ended before it was ready")
            nodes = [Node(n, folder) for n in json.loads((folder / "nodes.json").read_text())]
            yield Faults(nodes, whole, record)
        finally:
            for node in nodes:
                node.kill()
            dev.terminate()
