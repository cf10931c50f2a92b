"""A cluster of any size with fronts, whose links can be cut and whose program can be replaced."""

import itertools
import json
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

from check.drive.cluster import Cluster
from check.drive.nodes import WHOLE_S, Node, free_ports
from check.record import Line, Recorder, now
from check.soak.drive.minio import Bucket

SHARDS = 24
MOVE_ALL = [
    "tuning.flush_every_ms=500",
    "tuning.recent_history_bytes=0",
    "load.old_history_bytes=0",
]
"""With these settings, even a little history moves to a bucket, and no cache hides that."""


class SetupError(Exception):
    """A step that only prepares a fault did not work, so the run can't be said to have held."""


def install(program: Path, at: Path, next_version: bool = False) -> None:
    """What starts from `at` is this program from now on. It may speak the made-up next version."""
    export = "export LANTERNPOST_TEST_NEXT_VERSION=1\n" if next_version else ""
    script = f'#!/bin/sh\n{export}exec {shlex.quote(str(program))} "$@"\n'
    # A file can't be run while it is open for writing, as it would be in another thread's fork.
    write = 'cat >"$0.new" && chmod +x "$0.new" && mv "$0.new" "$0"'
    subprocess.run(["sh", "-c", write, at], input=script, text=True, check=True)


def objects(printed: str) -> list[Line]:
    return [json.loads(line) for line in printed.splitlines()]


def serve(argv: list[str | Path], log: Path) -> subprocess.Popen[bytes]:
    """Starts a server that prints `ready`, and waits for that."""
    with log.open("ab") as errors:
        process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=errors)
    assert process.stdout
    if b"ready" not in process.stdout.readline():
        raise SetupError(f"{log.stem} did not start")
    return process


class Front:
    def __init__(self, cluster: Cluster, port: int) -> None:
        self._cluster, self._port = cluster, port
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        cluster, operator = self._cluster, self._cluster.credentials
        argv: list[str | Path] = [cluster.program, "--json", "front"]
        argv += ["--listen", f"127.0.0.1:{self._port}"]
        argv += ["--cluster", operator / "cluster.json", "--key", operator / "front.key"]
        self._process = serve(argv, cluster.folder / f"front-{self._port}.log")

    def signal(self, number: int) -> None:
        assert self._process
        self._process.send_signal(number)

    def kill(self) -> None:
        if self._process:
            self._cluster.record.expect("R1: it outlasts every fault", self._process.poll(), None)
            self._process.kill()
            self._process.communicate()
            self._process = None


class SoakCluster(Cluster):
    def __init__(self, program: Path, folder: Path, record: Recorder, settings: list[str]) -> None:
        super().__init__([], folder / "program", folder, record)
        folder.mkdir()
        install(program, self.program)
        self._settings, self._numbers = settings, itertools.count(1)
        self.fronts: list[Front] = []
        self.link = ""
        self.bucket: Bucket | None = None
        self._balancer: subprocess.Popen[bytes] | None = None

    def found(self, nodes: int, replicas: int) -> None:
        sizes = ["--shards", str(SHARDS), "--replicas", str(replicas)]
        self._add(nodes, "init", "--open-signup", "--without-ledger", *sizes)
        if not self.whole():
            raise SetupError("the new cluster did not become whole")

    def open_fronts(self, count: int) -> None:
        """Several get a balancer."""
        ports = free_ports(count)
        public = free_ports(1)[0] if count > 1 else ports[0]
        self.operate("front", f"http://127.0.0.1:{public}").check_returncode()
        self.fronts = [Front(self, port) for port in ports]
        for front in self.fronts:
            front.start()
        if count > 1:
            argv: list[str | Path] = [sys.executable, "-P", Path(__file__).with_name("balancer.py")]
            argv += [str(port) for port in (public, *ports)]
            self._balancer = serve(argv, self.folder / "balancer.log")
        self.link = (self.credentials / "link.txt").read_text().strip()

    def use_bucket(self, minio: Path) -> None:
        """The ledger and the backup go there, and so does history, after 5 s."""
        self.bucket = Bucket(minio, self.folder / "bucket")
        self.bucket.start()
        soon = ["--durable", "--unsafe-keep-ms", "5000"]
        self.operate("history", *self.bucket.access, *soon).check_returncode()

    def status(self) -> tuple[int, Line]:
        ran = self.operate("status")
        return ran.returncode, json.loads(ran.stdout or "{}")

    def backup_state(self) -> str | None:
        return (self.status()[1].get("bucket_backup") or {}).get("state")

    def grow(self) -> Node:
        self._add(1, "token")
        return self.nodes[-1]

    def _add(self, count: int, *command: str) -> None:
        ports = {f"n{next(self._numbers)}": port for port in free_ports(count)}
        named = (f"{name}=127.0.0.1:{port}" for name, port in ports.items())
        self.operate(*command, *named).check_returncode()
        for name, port in ports.items():
            self.nodes.append(node := Node.join(self.program, self.credentials, name, port))
            node.allow_faults()
            node.configure(self._settings)
            node.start()

    def whole(self, seconds: int = WHOLE_S) -> bool:
        until = now() + seconds
        while self.operate("wait", "--within", "5").returncode:
            if now() > until:
                return False
            time.sleep(0.1)
        return True

    def restore(self, backup: Path | str, backup_t: float, *options: str) -> None:
        for node in self.nodes:
            shutil.rmtree(node.data.parent)
        super().restore(backup, backup_t, *options)
        if not self.whole():
            raise SetupError("the restored cluster did not become whole")

    def drop(self, node: Node) -> None:
        self.nodes.remove(node)
        node.kill()
        node.forget_boot()

    def close(self) -> None:
        for server in filter(None, [*self.fronts, self.bucket]):
            server.kill()
        if self._balancer:
            self._balancer.kill()
            self._balancer.communicate()
            self._balancer = None
        for node in list(self.nodes):
            self.drop(node)
