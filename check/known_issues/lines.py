"""Thin lines on loopback."""

import socket
import threading
import time
from contextlib import suppress
from typing import Literal

from check.drive.program import spawn
from check.record import now

Way = Literal["up", "down"]
_PACKET = 1400
PEER = b"lanternpost-peer"
"""A node's greeting to another has these words in the clear."""


class ThinLine:
    """A relay that holds next to nothing. Once `is_slow` is set, one direction keeps a pace.

    The pace is shared by all connections that were made while `takes_new` was set, and whose
    greeting holds `only`.
    """

    def __init__(
        self, port: int, target: int, way: Way, bytes_per_s: int, only: bytes = b""
    ) -> None:
        self.is_slow, self.takes_new, self.carried = False, True, 0
        self._target, self._way, self._bytes_per_s, self._only = target, way, bytes_per_s, only
        self._lock, self._free_at = threading.Lock(), 0.0
        self._listener = socket.create_server(("127.0.0.1", port))
        if way == "up":
            _narrow(self._listener)
        spawn(self._accept)

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            threading.Thread(target=self._join, args=(near,), daemon=True).start()

    def _join(self, near: socket.socket) -> None:
        with suppress(OSError), near, socket.socket() as far:
            is_paced = self.takes_new and self._only in near.recv(4096, socket.MSG_PEEK)
            if is_paced and self._way == "down":
                _narrow(far)
            far.connect(("127.0.0.1", self._target))
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = spawn(lambda: self._pump(far, near, is_paced and self._way == "down"))
            self._pump(near, far, is_paced and self._way == "up")
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket, is_paced: bool) -> None:
        with suppress(OSError):
            while data := source.recv(_PACKET if is_paced and self.is_slow else 1 << 18):
                if is_paced and self.is_slow:
                    self._await_turn(len(data))
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _await_turn(self, size: int) -> None:
        with self._lock:
            self.carried += size
            self._free_at = max(self._free_at, now() - 0.05) + size / self._bytes_per_s
            pause_s = self._free_at - now()
        time.sleep(max(pause_s, 0))


def _narrow(end: socket.socket) -> None:
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 10)
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _PACKET)
