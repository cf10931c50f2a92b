"""One node's process and its disk."""

import http.client
import json
import os
import random
import re
import select
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from check.record import Condition, Line, Probed, Stopped, now

WHOLE_S = 60
PORTS = range(16_002, 32_000, 2)
"""Above those of `dev`, and below those that the kernel hands out to connections."""
_STDIN = "LANTERNPOST_STOP_WITH_STDIN"
"""With this, a node reads its faults at each line of its input, and stops when that ends."""
_claims: list[socket.socket] = []


def free_ports(count: int) -> list[int]:
    """Each has the next one free too, for HTTP. Holding its UDP port keeps it from a second use."""
    ports: list[int] = []
    for port in random.sample(PORTS, len(PORTS)):
        claim = socket.socket(type=socket.SOCK_DGRAM)
        try:
            with socket.socket() as own, socket.socket() as http:
                claim.bind(("127.0.0.1", port))
                own.bind(("127.0.0.1", port))
                http.bind(("127.0.0.1", port + 1))
        except OSError:
            claim.close()
            continue
        _claims.append(claim)
        ports.append(port)
        if len(ports) == count:
            break
    return ports


def _listen_at(folder: Path, addr: str, http: str) -> None:
    settings = folder / "node.toml"
    rest = re.sub("(?m)^(http|listen) = .*\n", "", settings.read_text())
    settings.write_text(f'http = "{http}"\nlisten = "{addr}"\n{rest}')


def _join(program: str | Path, token: Path, folder: Path, *options: str | Path) -> list[str]:
    """Gives the command that runs the node."""
    argv = [program, "node", "join", token, "--dir", folder, "--no-run", *options]
    subprocess.run(argv, check=True, capture_output=True)
    return [str(program), "node", "run", "--dir", str(folder)]


class Node:
    def __init__(self, entry: Line, folder: Path) -> None:
        self.name: str = entry["name"]
        self.addr: str = entry["addr"]
        self._http: str = entry["http"]
        self.data = Path(entry["data"])
        self._argv: list[str] = entry["argv"]
        self.log = folder / f"{self.name}.log"
        self._old = folder / f"{self.name}.old"
        self._stall = folder / f"{self.name}.stall"
        self._env: dict[str, str] = {}
        self._settings: Sequence[str] = ()
        self._counter: Path | None = None
        self._pid: int | None = entry.get("pid")
        self._pidfd = os.pidfd_open(self._pid) if self._pid else None
        self._child: subprocess.Popen[bytes] | None = None

    @classmethod
    def join(cls, program: Path, operator: Path, name: str, port: int) -> "Node":
        """Sets a node up from its token, beside the operator's folder. It has not been started."""
        folder = operator.with_name(name)
        argv = _join(program, operator / f"{name}.token", folder)
        addrs = {"addr": f"127.0.0.1:{port}", "http": f"127.0.0.1:{port + 1}"}
        return cls({"name": name, **addrs, "data": folder / "data", "argv": argv}, folder.parent)

    def is_running(self) -> bool:
        return self._pidfd is not None and not select.select([self._pidfd], [], [], 0)[0]

    def signal(self, number: int) -> None:
        if self._pidfd is not None and self.is_running():
            signal.pidfd_send_signal(self._pidfd, number)

    def kill(self) -> None:
        if self._pidfd is not None:
            self.find_counter()
            self.signal(signal.SIGKILL)
            select.select([self._pidfd], [], [])
            os.close(self._pidfd)
            self._pidfd = None
        if self._child:
            self._child.wait()
            if self._child.stdin:
                self._child.stdin.close()

    def stop(self) -> Stopped:
        self.find_counter()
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

    def probe(self, condition: Condition) -> Probed:
        codes = [self.get(f"/health/{check}")[0] for check in ("alive", "ready", "safe-to-stop")]
        return Probed(now(), self.name, condition, *codes)

    def start(self) -> None:
        with self.log.open("ab") as log:
            env = {**os.environ, **self._env}
            stdin = subprocess.PIPE if _STDIN in env else None
            self._child = subprocess.Popen(
                self._argv, stdin=stdin, stdout=log, stderr=log, env=env, bufsize=0
            )
        self._pid = self._child.pid
        self._pidfd = os.pidfd_open(self._pid)

    def last_words(self) -> tuple[int, str] | None:
        """The exit code and the end of the log, if a process that `start` began has ended."""
        code = self._child.poll() if self._child else None
        return None if code is None else (code, self.log.read_text(errors="replace")[-400:])

    def forget_boot(self) -> None:
        """Deletes what a reboot would: the file in `/dev/shm` that this node has had open."""
        self.find_counter()
        if self._counter:
            self._counter.unlink(missing_ok=True)

    def reboot(self) -> None:
        self.kill()
        if not self._counter:
            raise RuntimeError(f"{self.name} had no file open in /dev/shm")
        self.forget_boot()

    def find_counter(self) -> None:
        if self._counter or not self.is_running():
            return
        with suppress(OSError):
            for fd in Path(f"/proc/{self._pid}/fd").iterdir():
                with suppress(OSError):
                    if (path := fd.readlink()).parent == Path("/dev/shm"):
                        self._counter = path

    def allow_faults(self) -> None:
        """From its next start, `set_faults` works."""
        _listen_at(self.data.parent, self.addr, self._http)
        settings = self.data.with_name("node.toml")
        settings.write_text(f'faults = "faults.json"\n{settings.read_text()}')
        self._env[_STDIN] = "1"

    def configure(self, settings: Sequence[str]) -> None:
        """Adds settings such as `lanes=3` or `limits.connections=9`. They outlast a restore."""
        self._settings, path = settings, self.data.with_name("node.toml")
        text = path.read_text()
        for name, value in (setting.split("=", 1) for setting in settings):
            table, _, key = name.rpartition(".")
            head = f"[{table}]\n" if table else ""
            before, after = text.split(head) if head else ("", text)
            after = re.sub(f"(?m)^{key} = .*\n", "", after)
            text = f"{before}{head}{key} = {value}\n{after}"
        path.write_text(text)

    def set_faults(self, **faults: object) -> None:
        """Cuts links or moves the clock. With no arguments, it ends all such faults."""
        none = {"deaf_to": [], "no_devices": False, "wall_offset_ms": 0, "timer_offset_ms": 0}
        draft = self.data.with_name("faults.new")
        draft.write_text(json.dumps(none | faults))
        draft.replace(draft.with_suffix(".json"))
        if self._child and self._child.stdin and self.is_running():
            with suppress(BrokenPipeError):
                self._child.stdin.write(b"\n")

    def preload(self, library: Path) -> None:
        """From its next start, `stall` works."""
        self._env = {"LD_PRELOAD": str(library), "STALL_FILE": str(self._stall)}

    def stall(self, ms: int) -> None:
        """Each fsync takes this much longer, those under way included."""
        draft = self._stall.with_suffix(".new")
        draft.write_text(str(ms))
        draft.replace(self._stall)

    def twin(self, folder: Path, port: int) -> "Node":
        """A copy of the whole folder that listens elsewhere. It has not been started."""
        self._copy(self.data.parent, folder)
        addr, http = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
        _listen_at(folder, addr, http)
        argv = [self._argv[0], "node", "run", "--dir", str(folder)]
        entry = {"name": self.name, "addr": addr, "http": http, "data": folder / "data"}
        return Node({**entry, "argv": argv}, folder)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data)
        self.data.mkdir()

    def found_anew(self, token: Path, backup: Path | str) -> None:
        """Becomes a node of a restored cluster, in a new folder but on the old ports."""
        self.forget_boot()
        self._counter = None
        folder = Path(f"{self.data.parent}-restored")
        copied = ["--backup", str(backup)] if isinstance(backup, Path) else []
        self._argv = _join(self._argv[0], token, folder, *copied)
        self.data = folder / "data"
        self.configure(self._settings)
        _listen_at(folder, self.addr, self._http)
        if _STDIN in self._env:
            self.allow_faults()

    def copy_disk(self) -> None:
        self._copy(self.data, self._old)

    def unmount(self) -> None:
        """Leaves an empty data folder, until `put_disk_back`."""
        self.data.rename(self._old)
        self.data.mkdir()

    def _copy(self, source: Path, target: Path) -> None:
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(source, target)
        self.signal(signal.SIGCONT)

    def put_disk_back(self) -> None:
        """As when one disk holds the node's whole folder, no count of later writes is left."""
        (self.data.parent / "writes").unlink(missing_ok=True)
        shutil.rmtree(self.data)
        self._old.rename(self.data)
