"""Tries the keys that must no longer work."""

import tempfile
from pathlib import Path

from check.procedures import folders
from check.procedures.fronts import PORT, Front
from check.procedures.program import Program
from check.procedures.verdicts import BrokenError
from check.procedures.world import World


def refuse_operators(world: World, facts: set[str], node: str) -> None:
    """A fresh copy of each folder has heard of no revocation, and gives a harmless order."""
    thief = Program(world.program.path)
    for fact in sorted(facts & world.revoked.keys()):
        for operator in world.revoked[fact]:
            with tempfile.TemporaryDirectory(dir=world.folder) as spare:
                folder = folders.copy(operator.folder, Path(spare, "operator"))
                if thief.operate(folder, "--timeout", "2", "resume", node).ok:
                    raise BrokenError("revoked", f"{operator.folder.name} is obeyed after {fact}")


def tell_fronts_apart(world: World, cluster: Path) -> None:
    """The leaked key has a head start, so its front would be ready before the other."""
    with tempfile.TemporaryDirectory(dir=world.folder) as spare:
        leaked, present = (
            Front(world.program, Path(spare, key.name), cluster, key, PORT + 1 + n)
            for n, key in enumerate(world.front_keys[-2:])
        )
        try:
            present.must_be_ready()
            if leaked.is_ready():
                raise BrokenError("revoked", "a front with the leaked key is ready")
        finally:
            leaked.kill()
            present.kill()
