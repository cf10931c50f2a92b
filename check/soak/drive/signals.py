"""Typing, receipts and display names, among a device's errands."""

import random

from check.drive.device import WORD
from check.soak.drive.home import Home
from check.soak.drive.world import World


def errand(world: World, home: Home, chat: str, dice: random.Random) -> None:
    roll = dice.random()
    if roll < 0.03:
        name = f"{WORD} {world.text().split()[1]}"
        home.run("profile", "set", "--name", name, display_name=name, timeout=3)
    else:
        home.run("typing" if roll < 0.5 else "receipts", chat, chat=chat, timeout=3)
