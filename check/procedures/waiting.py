"""Waits for something to become true."""

import time
from collections.abc import Callable

from check.record import now

PATIENCE_S = 40.0
"""How long a cluster with no fault may take to do what it owes."""
_POLL_S = 0.1


def until(test: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    deadline = now() + seconds
    while not test():
        if now() > deadline:
            return False
        time.sleep(_POLL_S)
    return True
