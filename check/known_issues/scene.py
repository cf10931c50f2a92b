"""One case's cluster, with its operator and its devices."""

import itertools
from pathlib import Path

from check.drive.cluster import kill_together
from check.drive.device import Device
from check.drive.nodes import Node
from check.drive.program import Command, Setting, spawn
from check.procedures.backups import Follower
from check.procedures.fronts import PORT, URL, Front
from check.procedures.people import outcome
from check.procedures.program import Program, Result
from check.procedures.waiting import until
from check.record import Line, Ran, Recorder
from check.soak.drive.cluster import SetupError

PATIENCE_S = 80
"""How long a step of the set-up may take on a crowded machine."""
BEHIND_FRONT = PORT + 1
"""The front listens here, and devices look for it at `PORT`, so that a line can lie between."""


def need(is_so: object, otherwise: str) -> None:
    if not is_so:
        raise SetupError(otherwise)


def port_of(name: str) -> int:
    return 7400 + 2 * int(name.removeprefix("n"))


class Running:
    """A device's command that goes on, with the lines that it has printed."""

    def __init__(self, command: Command) -> None:
        self.process, self.write = command.process, command.write
        self.lines: list[Line] = []
        spawn(lambda: self.lines.extend(command.lines()))

    @property
    def answers(self) -> list[Line]:
        return [line for line in self.lines if "event" not in line]

    def say(self, text: str) -> Line:
        """Gives `send --lines` one text, and waits for its answer."""
        count = len(self.answers)
        self.write(text)
        need(until(lambda: len(self.answers) > count, PATIENCE_S), f"{text!r} got no answer")
        return self.answers[count]


class Scene:
    """It has a network to itself, and leaves its processes to the end of its namespace."""

    def __init__(self, program: Path, folder: Path, is_control: bool) -> None:
        self.program, self.folder, self.is_control = Program(program), folder, is_control
        self.operator = folder / "operator"
        self.cluster = self.operator / "cluster.json"
        self.nodes: list[Node] = []
        self._setting = Setting(program, self.cluster, folder, Recorder(folder / "record"), 0)
        self._numbers = itertools.count(1)

    def operate(self, *args: str | Path) -> Result:
        result = self.program.operate(self.operator, "--timeout", "60", *args)
        need(result.ok, f"`cluster {args[0]}` {result}")
        return result

    def found(self, nodes: int = 1, shards: int = 4, settings: tuple[str, ...] = ()) -> None:
        """Each node is in a zone of its own."""
        names = [f"n{number}" for number in range(1, nodes + 1)]
        sizes = ["--shards", str(shards), "--replicas", str(min(nodes, 3))]
        sites = [f"{name}=127.0.0.1:{port_of(name)}/zone-{name}" for name in names]
        self.operate("init", "--open-signup", "--without-ledger", *sizes, *sites)
        for name in names:
            node = Node.join(self.program.path, self.operator, name, port_of(name))
            node.allow_faults()
            node.configure(settings)
            self.nodes.append(node)
        self.start_nodes()

    def start_nodes(self) -> None:
        for node in self.nodes:
            if not node.is_running():
                node.start()
        self.operate("wait", "--within", str(PATIENCE_S))

    def kill_nodes(self) -> None:
        kill_together(self.nodes)

    def follow(self) -> Follower:
        follower = Follower(self.program, self.operator, self.folder / "backup")
        need(until(follower.keeps_up, PATIENCE_S), "the follower did not get ready")
        return follower

    def open_front(self) -> str:
        """Gives the link for devices."""
        link: str = self.operate("front", URL).last["link"]
        key = self.operator / "front.key"
        front = Front(self.program, self.folder / "front", self.cluster, key, BEHIND_FRONT)
        need(until(front.is_ready, PATIENCE_S), "the front did not get ready")
        return link

    def attempt(self, home: str, *args: str, stdin: tuple[str, ...] = ()) -> Ran:
        """It has the default timeout, unless the arguments give one."""
        return Device(self._setting, home, {}, 0).run(*args, stdin=stdin)

    def run(self, home: str, *args: str) -> Ran:
        """A step of the set-up, which has plenty of time and must work."""
        ran = self.attempt(home, "--timeout", "60", *args)
        need(ran.code in (0, 5), outcome(ran))
        return ran

    def start(self, home: str, *args: str) -> Running:
        return Running(Command(self._setting, home, args))

    def watch(self, home: str) -> Running:
        watch = self.start(home, "watch")
        is_ready = until(lambda: any(it.get("event") == "ready" for it in watch.lines), PATIENCE_S)
        need(is_ready, "`watch` did not get ready")
        return watch

    def fresh(self, kind: str) -> str:
        return f"{kind}{next(self._numbers)}"

    def sign_up(self, *names: str) -> None:
        """Each account's first device has a home of the same name."""
        for name in names:
            self.run(name, "signup", name, "--cluster", str(self.cluster))

    def offer(self, home: str, name: str) -> Line:
        return self.run(home, "link", name, "--cluster", str(self.cluster), "--no-wait").last

    def link(self, home: str, name: str) -> str:
        """Gives the new device's id."""
        offer = self.offer(home, name)
        self.run(name, "device", "approve", offer["code"])
        self.run(home, "sync")
        return str(offer["device"])
