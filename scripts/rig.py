"""A cluster of three nodes and some homes in one folder, each run by a program of one's choice."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Line = dict[str, Any]

ENV = {**os.environ, "LANTERNPOST_KEY": "ab" * 32}
NODES = ["n1", "n2", "n3"]
PATIENCE_S = 120


def wait_until(what: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.1)


def release_of(program: Path) -> tuple[int, ...]:
    release = subprocess.check_output([program, "--version"], text=True).split()[-1]
    return tuple(map(int, release.split(".")))


def is_spoken_to(program: Path) -> bool:
    """Whether today's nodes still serve this release's nodes and devices."""
    return release_of(program) >= (0, 5, 0)


@dataclass
class Home:
    program: Path
    folder: Path

    def spawn(self, *args: str) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self.program, "--home", self.folder, "--json", *args],
            env=ENV,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def run(self, *args: str, stdin: str = "", codes: tuple[int, ...] = (0,)) -> list[Line]:
        process = self.spawn(*args)
        out, errors = process.communicate(stdin)
        if process.returncode not in codes:
            said = f"{errors}{out[-500:]}"
            raise RuntimeError(f"{self.folder.name}: {args} exited {process.returncode}: {said}")
        return [json.loads(line) for line in out.splitlines()]

    @contextmanager
    def page(self) -> Iterator[Callable[[object], str]]:
        """Serves the page, and yields a way to give commands as the page does."""
        with self.spawn("ui", "--no-open") as process:
            try:
                assert process.stdout
                origin, token = json.loads(process.stdout.readline())["url"].split("/#")
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                opener.addheaders = [("authorization", f"Bearer {token}")]
                url = f"{origin}/api/run"
                yield lambda command: opener.open(url, json.dumps(command).encode()).read().decode()
            finally:
                process.terminate()


class Rig:
    """Starts everything with `program`, until that is changed."""

    def __init__(self, program: Path, root: Path, shards: int | None = None) -> None:
        """Given `shards`, it has `dev` found the cluster."""
        self.program = program
        # What a node, the "backup" or the "operator" runs instead.
        self.programs: dict[str, Path] = {}
        self.root = root
        self.cluster = root / "cluster"
        self.backup = self.cluster / "backup-0"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.claims: list[socket.socket] = []
        if shards:
            self._found(shards)

    def _found(self, shards: int) -> None:
        dev = ["dev", "--dir", str(self.cluster), "--shards", str(shards)]
        with subprocess.Popen([self.program, *dev], stdout=subprocess.PIPE) as founder:
            assert founder.stdout and founder.stdout.readline().startswith(b"ready")
            founder.terminate()
        # Local clusters keep off each other's ports by holding the UDP port of the same number.
        self.claims = [socket.socket(type=socket.SOCK_DGRAM) for _ in NODES * 2]
        nodes = json.loads((self.cluster / "nodes.json").read_text())
        addrs = [node[kind].split(":") for node in nodes for kind in ["addr", "http"]]
        for claim, (host, port) in zip(self.claims, addrs, strict=True):
            claim.bind((host, int(port)))

    def close(self) -> None:
        self.kill(*self.processes)
        for claim in self.claims:
            claim.close()
        # `dev` has left the path of each node's counter in shared memory. A restore adds three.
        for number, name in enumerate(NODES, 1):
            shelved = self.cluster / f"{name}.counter"
            if shelved.exists() and (stem := re.match(rb"[/\w]+-\w+", shelved.read_bytes())):
                for node in [number, number + len(NODES)]:
                    Path(f"{stem[0].decode()}-{node}").unlink(missing_ok=True)
                shelved.unlink()

    def home(self, name: str) -> Home:
        return Home(self.program, self.root / name)

    def join(self, label: str, *args: str, stdin: str = "") -> Line:
        """Runs `signup`, `link` or `recover` in a new home."""
        joining = ["--cluster", str(self.cluster / "cluster.json"), "--device", label]
        return self.home(label).run(*args, *joining, "--timeout", "60", stdin=stdin)[-1]

    def operate(self, *args: str, folder: str = "operator") -> subprocess.CompletedProcess[str]:
        program = self.programs.get("operator", self.program)
        argv = [str(program), "cluster", "--operator", str(self.cluster / folder), *args]
        return subprocess.run(argv, capture_output=True, text=True, check=False)

    def tune(self, node: str, **tuning: int) -> None:
        path = self.cluster / node / "node.toml"
        rest = re.sub(r"\[tuning\]\n[^[]*", "", path.read_text())
        path.write_text(f"{rest}\n[tuning]\n" + "".join(f"{k} = {v}\n" for k, v in tuning.items()))

    def set_up(self, node: str, *args: str) -> None:
        """Makes a node's folder from its token, with no port for metrics."""
        token, folder = self.cluster / "operator" / f"{node}.token", self.cluster / node
        join = ["node", "join", str(token), "--dir", str(folder), "--no-run", *args]
        subprocess.run([self.program, *join], stdout=subprocess.DEVNULL, check=True)
        settings = folder / "node.toml"
        settings.write_text(re.sub(r"(?m)^http = .*", "", settings.read_text()))

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self._spawn(node, "node", "run", "--dir", str(self.cluster / node))

    def settle(self) -> None:
        wait_until("the cluster settles", lambda: self.operate("wait").returncode == 0)

    def follow(self) -> None:
        """Starts the backup's follower, and waits until it has all that was saved before."""
        if "backup" not in self.processes:
            operator = ["--operator", str(self.cluster / "operator")]
            self._spawn("backup", "cluster", *operator, "backup", str(self.backup), "--follow")
        self.await_backup("backup")

    def await_backup(self, field: str) -> None:
        """Waits until the backup in that field of the status has all that was saved before."""
        began = time.monotonic()

        def is_fresh() -> bool:
            waited_ms = (time.monotonic() - began) * 1000
            backup = json.loads(self.operate("status", "--json").stdout).get(field) or {}
            return backup.get("state") == "following" and bool(backup["age_ms"] < waited_ms)

        wait_until("the backup keeps up", is_fresh)

    def restore(self) -> None:
        """Loses the cluster, and founds it again from the backup."""
        nodes = json.loads(self.operate("status", "--json").stdout)["nodes"]
        self.kill(*self.processes)
        sites = [f"{node['name']}={node['addr']}" for node in nodes]
        self.operate("restore", str(self.backup), *sites).check_returncode()
        for node in NODES:
            shutil.rmtree(self.cluster / node)
            self.set_up(node, "--backup", str(self.backup))
        self.start(*NODES)
        self.settle()

    def activate(self) -> None:
        wait_until("the new version is active", lambda: self.operate("upgrade").returncode == 0)

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def _spawn(self, name: str, *args: str) -> None:
        program = self.programs.get(name, self.program)
        with (self.root / f"{name}.out").open("ab") as log:
            self.processes[name] = subprocess.Popen([program, *args], stdout=log, stderr=log)
