"""Files that are sent, and fetched by those who may and by those who may not."""

import hashlib
import random
import tempfile
from pathlib import Path

from check.drive.device import WORD
from check.record import Line, Ran
from check.soak.drive.home import Home
from check.soak.drive.world import World, succeed

PIECE = 1 << 20
SIZES = {0: 2, 300: 20, 70_000: 20, PIECE: 1, PIECE + 1: 1, 3 * PIECE + 5: 1}
"""Each size in bytes, with its weight."""


def send(world: World, home: Home, chat: str, size: int, patience_s: int = 0) -> Ran:
    """Sends a new file under a key, and repeats that for so long as it is not saved."""
    text = world.text()
    key, content = text.split()[1], (text.encode() + random.Random(text).randbytes(size))[:size]
    file = {"bytes": size, "sha256": hashlib.sha256(content).hexdigest()}
    with tempfile.TemporaryDirectory(dir=world.setting.folder) as folder:
        (path := Path(folder, WORD)).write_bytes(content)
        args = ["send", chat, "--key", key, "--file", str(path), "--", text]
        ran = succeed(lambda: home.run(*args, chat=chat, key=key, text=text, file=file), patience_s)
    if ran.code == 0:
        world.files.append((home.account, ran.last["chat"], ran.last["id"]))
        if person := world.people.get(home.account):
            person.recent.append((chat, ran.last["id"], text))
    return ran


def fetch(world: World, home: Home, chat: str, message: str, listed: bool = False) -> Ran:
    """`listed` says that the device has just listed that file, on a whole cluster."""
    with tempfile.TemporaryDirectory(dir=world.setting.folder) as folder:
        path = Path(folder, "fetched")
        ran = home.run("download", chat, message, "--to", str(path), target=message, listed=listed)
        digest = hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else None
    world.recorder.note("fetched", call=ran.call, sha256=digest)
    return ran


def errand(world: World, home: Home, chat: str, dice: random.Random) -> None:
    if world.files and dice.random() < 0.6:
        fetch(world, home, *dice.choice(world.files[-8:])[1:])
    else:
        size = dice.choices(list(SIZES), list(SIZES.values()))[0]
        send(world, home, chat, size, patience_s=dice.choice([0, 2]))


def audit(world: World, home: Home, export: list[Line], fetched: set[str]) -> None:
    """Fetches each file that a new device lists, unless another such device has."""
    for line in export:
        if "file" in line and line["id"] not in fetched:
            fetched.add(line["id"])
            fetch(world, home, line["chat"], line["id"], listed=True)
