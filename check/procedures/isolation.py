"""Private networks, in which a second cluster can have the addresses of the first."""

import ctypes
import fcntl
import os
import socket
import struct
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

OWN_PROCESSES = [
    *("setpriv", "--pdeathsig", "KILL"),
    *("unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"),
]
"""A command that follows this may make namespaces. Its processes end with its caller."""

_NEW_MOUNTS, _NEW_NETWORK = 0x2_0000, 0x4000_0000
_SET_FLAGS, _UP = 0x8914, 1
_libc = ctypes.CDLL(None, use_errno=True)
T = TypeVar("T")


def _must(failed: int) -> None:
    if failed:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def cover(folder: str) -> None:
    """An isolated thread, and all that it starts, finds this folder empty from now on."""
    _must(_libc.mount(b"none", folder.encode(), b"tmpfs", 0, None))


def isolate() -> None:
    """Gives this thread, and all that it starts, an empty loopback and an empty `/dev/shm`."""
    _must(_libc.unshare(_NEW_MOUNTS | _NEW_NETWORK))
    cover("/dev/shm")
    with socket.socket() as handle:
        fcntl.ioctl(handle, _SET_FLAGS, struct.pack("16sH22x", b"lo", _UP))


def apart(work: Callable[[], T]) -> Future[T]:
    """Begins some work in an isolated thread."""
    pool = ThreadPoolExecutor(1, initializer=isolate)
    result = pool.submit(work)
    pool.shutdown(wait=False)
    return result
