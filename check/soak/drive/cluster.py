"""A cluster of any size with a front, whose links can be cut and whose program can be replaced."""

import itertools
import shlex
import shutil
import subprocess
import time
from pathlib import Path

from check.drive.cluster import Cluster
from check.drive.nodes import WHOLE_S, Node, free_ports
from check.record import Recorder, now

SHARDS = 24


class SetupError(Exception):
    """A step that only prepares a fault did not work, so the run can't be said to have held."""


def install(program: Path, at: Path, next_version: bool = False) -> None:
    """What starts from `at` is this program from now on. It may speak the made-up next version."""
    export = "export LANTERNPOST_TEST_NEXT_VERSION=1\n" if next_version else ""
    script = f'#!/bin/sh\n{export}exec {shlex.quote(str(program))} "$@"\n'
    # A file can't be run while it is open for writing, as it would be in another thread's fork.
    write = 'cat >"$0.new" && chmod +x "$0.new" && mv "$0.new" "$0"'
    subprocess.run(["sh", "-c", write, at], input=script, text=True, check=True)


class Front:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._addr = cluster, f"127.0.0.1:{free_ports(1)[0]}"
        self._process: subprocess.Popen[bytes] | None = None
        self.link = ""

    def start(self) -> None:
        cluster, operator = self._cluster, self._cluster.credentials
        if not self.link:
            cluster.operate("front", f"http://{self._addr}").check_returncode()
        argv: list[str | Path] = [cluster.program, "--json", "front", "--listen", self._addr]
        argv += ["--cluster", operator / "cluster.json", "--key", operator / "front.key"]
        with (cluster.folder / "front.log").open("ab") as log:
            self._process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=log)
        assert self._process.stdout
        if b"ready" not in self._process.stdout.readline():
            raise SetupError("the front did not start")
        self.link = (operator / "link.txt").read_text().strip()

    def kill(self) -> None:
        if self._process:
            self._cluster.record.expect("R1: it outlasts every fault", self._process.poll(), None)
            self._process.kill()
            self._process.communicate()
            self._process = None


class SoakCluster(Cluster):
    def __init__(self, program: Path, folder: Path, record: Recorder) -> None:
        super().__init__([], folder / "program", folder, record)
        folder.mkdir()
        install(program, self.program)
        self.front, self._numbers = Front(self), itertools.count(1)

    def found(self, nodes: int, replicas: int) -> None:
        sizes = ["--shards", str(SHARDS), "--replicas", str(replicas)]
        self._add(nodes, "init", "--open-signup", *sizes)
        if not self.whole():
            raise SetupError("the new cluster did not become whole")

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
            node.start()

    def whole(self, seconds: int = WHOLE_S) -> bool:
        until = now() + seconds
        while self.operate("wait", "--within", "5").returncode:
            if now() > until:
                return False
            time.sleep(0.1)
        return True

    def restore(self, backup: Path, backup_t: float, *options: str) -> None:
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
        self.front.kill()
        for node in list(self.nodes):
            self.drop(node)
