"""A three-node `lanternpost dev` cluster, and the faults that one machine can inject."""

import http.client
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from check.drive.device import search
from check.drive.program import operate
from check.record import Line, Mark, Phase, Probed, Recorder, Restored, Stopped, Surveyed, Task, now

FAULT_S = 3.0
OUTAGE_S = 6.0
CALM_S = 3.0
WHOLE_S = 60


class Node:
    def __init__(self, entry: Line, folder: Path) -> None:
        self.name: str = entry["name"]
        self.addr: str = entry["addr"]
        self._http: str = entry["http"]
        self.data = Path(entry["data"])
        self._argv: list[str] = entry["argv"]
        self.log = folder / f"{self.name}.log"
        self._old = folder / f"{self.name}.old"
        self._pidfd: int | None = os.pidfd_open(entry["pid"]) if "pid" in entry else None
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

    def stop(self) -> Stopped:
        began = now()
        self.signal(signal.SIGTERM)
        select.select([self._pidfd] if self._pidfd else [], [], [], WHOLE_S)
        stopped = Stopped(now(), began, self.name)
        self.kill()
        return stopped

    def get(self, path: str) -> tuple[int, str]:
        """The status and body from the node's HTTP port. The status is 0 if it gives none."""
        try:
            with closing(http.client.HTTPConnection(self._http, timeout=5)) as connection:
                connection.request("GET", path)
                response = connection.getresponse()
                return response.status, response.read().decode()
        except OSError:
            return 0, ""

    def probe(self, has_majority: bool) -> Probed:
        alive, ready = (self.get(f"/health/{check}")[0] for check in ("alive", "ready"))
        return Probed(now(), self.name, has_majority, alive, ready)

    def start(self) -> None:
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(self._argv, stdout=log, stderr=log)
        self._pidfd = os.pidfd_open(self._child.pid)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data)
        self.data.mkdir()

    def found_anew(self, token: Path, backup: Path) -> None:
        """Becomes a node of a restored cluster, in a new folder but on the old ports."""
        program, folder = self._argv[0], self.data.parent.with_name(f"{self.name}-restored")
        join: list[str | Path] = ["join", token, "--dir", folder, "--backup", backup, "--no-run"]
        subprocess.run([program, "node", *join], check=True, capture_output=True)
        settings = folder / "node.toml"
        rest = re.sub("(?m)^(http|listen) = .*\n", "", settings.read_text())
        settings.write_text(f'http = "{self._http}"\nlisten = "{self.addr}"\n{rest}')
        self.data, self._argv = folder / "data", [program, "node", "run", "--dir", str(folder)]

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

    def __init__(self, nodes: list[Node], program: Path, folder: Path, record: Recorder) -> None:
        self._nodes, self._program, self._folder, self._record = nodes, program, folder, record
        self._backup_t = 0.0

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
                self._heal()
            if now() + len(faults) * (CALM_S + OUTAGE_S) > until:
                break
        time.sleep(CALM_S)

    def restart_in_turn(self) -> None:
        """As the docs say to upgrade. No send may fail from here until the next fault."""
        self._mark("restarting")
        for node in self._nodes:
            self._record.add(node.stop())
            node.start()
            self._await_whole()

    def back_up(self) -> None:
        self._backup_t = now()
        self._operate("backup", str(self._folder / "backup")).check_returncode()

    def restore(self) -> None:
        self._mark("fault", "restore")
        for node in self._nodes:
            node.kill()
        self._record.add(Restored(now(), self._backup_t))
        backup, founders = self._folder / "backup", [f"{n.name}={n.addr}" for n in self._nodes]
        self._operate("restore", str(backup), *founders).check_returncode()
        for node in self._nodes:
            node.found_anew(self._folder / f"operator/{node.name}.token", backup)
            node.start()
        self._heal()

    def search_disks(self) -> None:
        for node in self._nodes:
            node.kill()
            self._record.add(search(node.name, [node.log, *node.data.parent.rglob("*")]))

    def _kill(self, a: Node, b: Node, _c: Node) -> None:
        a.kill()
        time.sleep(FAULT_S)
        self._record.add(b.probe(has_majority=True))
        self._survey(dead=[a.name])
        a.start()

    def _freeze(self, a: Node, _b: Node, _c: Node) -> None:
        a.signal(signal.SIGSTOP)
        time.sleep(FAULT_S)
        a.signal(signal.SIGCONT)

    def _wipe(self, a: Node, b: Node, c: Node) -> None:
        """Wipes every disk, each the moment that `cluster status` calls the cluster whole."""
        for node in (a, b, c):
            node.wipe()
            node.start()
            began = now()
            while not (whole := self._survey(dead=[])) and now() < began + WHOLE_S:
                time.sleep(0.02)
            self._record.add(Task(now(), began, "cluster wait", whole))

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
        for node in set(self._nodes) - set(nodes):
            self._record.add(node.probe(has_majority=False))
        for node in nodes:
            node.start()

    def _outage(self, phase: Phase) -> None:
        self._mark(phase)
        time.sleep(OUTAGE_S)
        self._mark("mending")

    def _heal(self) -> None:
        self._mark("healed")
        self._await_whole()

    def _await_whole(self) -> None:
        began, whole = now(), self._operate("wait", "--within", str(WHOLE_S)).returncode == 0
        self._record.add(Task(now(), began, "cluster wait", whole))

    def _survey(self, dead: list[str]) -> bool:
        ran = self._operate("status")
        status = json.loads(ran.stdout or '{"nodes": [], "shards": 0}')
        said = {n["name"]: n["report"]["status"] for n in status["nodes"] if n["report"]}
        replicas = {n: sum(s["node"] in x["voters"] for x in s["shards"]) for n, s in said.items()}
        waiting = [name for name, s in said.items() if s["waiting"] or not s["map_is_whole"]]
        wanted = 3 * status["shards"]
        self._record.add(Surveyed(now(), dead, ran.returncode, replicas, wanted, waiting))
        return ran.returncode == 0

    def _operate(self, *args: str) -> subprocess.CompletedProcess[str]:
        return operate(self._program, self._folder / "operator", *args)

    def _mark(self, phase: Phase, name: str = "") -> None:
        self._record.add(Mark(now(), phase, name))


@contextmanager
def dev_cluster(program: Path, folder: Path, record: Recorder) -> Iterator[Faults]:
    nodes: list[Node] = []
    argv: list[str | Path] = [program, "dev", "--dir", folder]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as dev:
        try:
            assert dev.stdout
            if not any(line.startswith(b"ready") for line in dev.stdout):
                raise RuntimeError("`lanternpost dev` ended before it was ready")
            nodes = [Node(n, folder) for n in json.loads((folder / "nodes.json").read_text())]
            yield Faults(nodes, program, folder, record)
        finally:
            for node in nodes:
                node.kill()
            dev.terminate()
