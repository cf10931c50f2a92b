"""Faults that change what the real program is asked, so that it seems to misbehave."""

import subprocess
from collections.abc import Callable, Sequence

from check.drive.device import Device
from check.record import Ran

RUN = Device.run
Args = tuple[str, ...]
Plain = subprocess.CompletedProcess[str]
Fault = tuple[str, Callable[..., Ran | Plain]]
"""A method of `Device`, and what stands in for it."""


def instead(word: str, change: Callable[[Args], Args]) -> Fault:
    """A command that holds this word is changed."""

    def run(device: Device, *args: str, stdin: Sequence[str] = ()) -> Ran:
        return RUN(device, *(change(args) if word in args else args), stdin=stdin)

    return "run", run


def ignored(word: str) -> Fault:
    """A command that holds this word exits 0, and does nothing."""
    return instead(word, lambda _: ("status",))
