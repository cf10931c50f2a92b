"""An operator's part in a run whose faults someone else injects."""

import time
from pathlib import Path

from check.drive.cluster import Operator
from check.drive.follower import STOP_S, Follower
from check.drive.program import Setting
from check.record import now


def watch_from_outside(setting: Setting, credentials: Path, seconds: float) -> None:
    """A backup follows, but for a stop half way. At the end the cluster must be whole."""
    operator, began = Operator(setting.program, credentials, setting.record), now()
    follower = Follower(operator, setting.folder / "backup")
    try:
        follower.start()
        with operator.surveying():
            time.sleep(max(0, began + seconds / 2 - now()))
            follower.kill()
            time.sleep(STOP_S * 1.5)
            follower.start()
            time.sleep(max(0, began + seconds - now()))
        operator.await_whole()
        follower.verify()
        follower.retire()
    finally:
        follower.kill()
