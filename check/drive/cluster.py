"""What an operator does with a cluster, and a three-node `lanternpost dev` cluster to do it to."""

import json
import select
import signal
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from check.drive.device import search
from check.drive.nodes import WHOLE_S, Node
from check.drive.program import operate
from check.record import Mark, Phase, Recorder, Restored, Surveyed, Task, now


def is_closing(connection: socket.socket) -> bool:
    """Whether the node ends this connection instead of answering a greeting.

    A killed process closes its sockets one at a time, the port last, so for a moment it still
    seems to listen. One that answers, refuses in words or stays silent is not closing.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection.settimeout(2)
    try:
        context.wrap_socket(connection).close()
    except (ConnectionError, ssl.SSLEOFError):
        return True
    except (TimeoutError, ssl.SSLError):
        pass
    return False


class Operator:
    def __init__(self, program: Path, credentials: Path, record: Recorder) -> None:
        self.program, self.credentials, self.record = program, credentials, record

    def operate(self, *args: str) -> subprocess.CompletedProcess[str]:
        return operate(self.program, self.credentials, *args)

    def await_whole(self) -> None:
        began, whole = now(), self.operate("wait", "--within", str(WHOLE_S)).returncode == 0
        self.record.add(Task(now(), began, "cluster wait", whole))

    def await_backup(self) -> None:
        """Returns once a restore would lose nothing that was saved before the call."""
        began, caught_up = now(), False
        while not caught_up and (asked := now()) < began + WHOLE_S:
            backup = json.loads(self.operate("status").stdout or "{}").get("backup") or {}
            age_ms = backup.get("age_ms")
            caught_up = age_ms is not None and asked - age_ms / 1000 > began
        self.record.add(Task(now(), began, "wait for the backup", caught_up))

    def await_fork(self) -> tuple[int, str | None]:
        """The exit code of `status` and the backup's state, once that is `forked` or time is up."""
        until = now() + WHOLE_S
        while True:
            ran = self.operate("status")
            state = (json.loads(ran.stdout or "{}").get("backup") or {}).get("state")
            if state == "forked" or now() >= until:
                return ran.returncode, state
            time.sleep(0.1)

    def survey(self, dead: list[str]) -> bool:
        with ExitStack() as stack:
            ports = self._connect(stack)
            began, ran = now(), self.operate("status")
            # A machine that loses power closes nothing, so the node must also take a new one.
            kept = {addr for addr, port in ports.items() if not select.select([port], [], [], 0)[0]}
            kept &= self._connect(stack).keys()
            listening = any(ran.returncode != 1 or not is_closing(ports[addr]) for addr in kept)
        status = json.loads(ran.stdout or '{"nodes": [], "shards": 0}')
        said = {n["name"]: n["report"]["status"] for n in status["nodes"] if n["report"]}
        replicas = {n: sum(s["node"] in x["voters"] for x in s["shards"]) for n, s in said.items()}
        waiting = [name for name, s in said.items() if s["waiting"] or not s["map_is_whole"]]
        wanted, backup = 3 * status["shards"], status.get("backup")
        facts = replicas, wanted, waiting, backup, listening
        self.record.add(Surveyed(now(), began, dead, ran.returncode, *facts))
        return ran.returncode == 0

    def _connect(self, stack: ExitStack) -> dict[str, socket.socket]:
        """A connection to each node that takes one. Nothing is said on them."""
        ports = {}
        for node in json.loads((self.credentials / "cluster.json").read_text())["nodes"]:
            host, port = node["addr"].rsplit(":", 1)
            with suppress(OSError):
                connection = socket.create_connection((host, int(port)), timeout=0.2)
                ports[node["addr"]] = stack.enter_context(connection)
        return ports

    @contextmanager
    def surveying(self) -> Iterator[None]:
        """Asks for the status every second of a block."""
        stop = threading.Event()

        def work() -> None:
            while not stop.wait(1):
                self.survey(dead=[])

        with ThreadPoolExecutor() as pool:
            surveys = pool.submit(work)
            try:
                yield
            finally:
                stop.set()
        surveys.result()


def kill_together(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.find_counter()
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()


class Cluster(Operator):
    def __init__(self, nodes: list[Node], program: Path, folder: Path, record: Recorder) -> None:
        super().__init__(program, folder / "operator", record)
        self.nodes, self.folder = nodes, folder

    def mark(self, phase: Phase, name: str = "") -> None:
        self.record.add(Mark(now(), phase, name))

    def heal(self) -> None:
        self.mark("healed")
        self.await_whole()

    def lose(self) -> None:
        self.mark("fault", "restore")
        kill_together(self.nodes)

    def restore(self, backup: Path | str, backup_t: float, *options: str) -> None:
        """`backup` is a folder, or a bucket's URL."""
        self.record.add(Restored(now(), backup_t))
        founders = [f"{node.name}={node.addr}" for node in self.nodes]
        self.operate("restore", str(backup), *founders, *options).check_returncode()
        for node in self.nodes:
            node.found_anew(self.credentials / f"{node.name}.token", backup)
            node.start()
        self.heal()

    def search_disks(self) -> None:
        for node in self.nodes:
            node.kill()
            self.record.add(search(node.name, [node.log, *node.data.parent.rglob("*")]))


@contextmanager
def dev_cluster(program: Path, folder: Path, record: Recorder) -> Iterator[Cluster]:
    nodes: list[Node] = []
    argv: list[str | Path] = [program, "dev", "--dir", folder]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as dev:
        try:
            assert dev.stdout
            if not any(line.startswith(b"ready") for line in dev.stdout):
                raise RuntimeError("`lanternpost dev` ended before it was ready")
            nodes = [Node(n, folder) for n in json.loads((folder / "nodes.json").read_text())]
            yield Cluster(nodes, program, folder, record)
        finally:
            for node in nodes:
                node.kill()
                node.forget_boot()
            dev.terminate()
