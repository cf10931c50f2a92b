"""The nodes of one cluster, each in a folder of its own."""

import itertools
import shutil
from collections.abc import Callable
from pathlib import Path

from check.drive.cluster import kill_together
from check.drive.nodes import Node
from check.procedures.program import Program, Result
from check.soak.drive.cluster import MOVE_ALL

Run = Callable[..., Result]
"""Runs a command of the program, given its arguments."""


def address(name: str, offset: int = 0) -> str:
    """Every cluster has a network to itself, so a node's name can fix its port."""
    return f"127.0.0.1:{7400 + 2 * int(name.removeprefix('n')) + offset}"


def site(name: str) -> str:
    return f"{name}={address(name)}"


class Machines:
    def __init__(self, program: Program, folder: Path, hurries: bool = False) -> None:
        self._program, self._folder, self._hurries = program, folder, hurries
        self._numbers = itertools.count(1)
        self.nodes: list[Node] = []
        folder.mkdir()

    @property
    def names(self) -> list[str]:
        return [node.name for node in self.nodes]

    def join(self, name: str, token: Path, *options: str | Path, run: Run | None = None) -> Result:
        """Sets a node up, and starts it if that has worked."""
        folder = self._folder / f"{name}.{next(self._numbers)}"
        args = ["node", "join", token, "--dir", folder, "--no-run", *options]
        joined = (run or self._program.run)(*args)
        if joined.ok:
            argv = [str(self._program.path), "node", "run", "--dir", str(folder)]
            entry = {"name": name, "addr": address(name), "http": address(name, 1), "argv": argv}
            node = Node(entry | {"data": folder / "data"}, self._folder)
            node.allow_faults()
            node.configure(MOVE_ALL)
            node.set_faults(hurries_bucket=self._hurries)
            node.start()
            self.nodes.append(node)
        return joined

    def kill(self) -> None:
        kill_together(self.nodes)

    def cut_power(self) -> None:
        self.kill()
        for node in self.nodes:
            node.forget_boot()

    def start(self) -> None:
        for node in self.nodes:
            if not node.is_running():
                node.kill()
                node.start()

    def discard(self, nodes: list[Node]) -> None:
        kill_together(nodes)
        for node in list(nodes):
            node.forget_boot()
            shutil.rmtree(node.data.parent)
            self.nodes.remove(node)
