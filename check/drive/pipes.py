"""A `watch` whose reader has stopped reading is ended in each way that the docs name."""

import json
import os
import select
import signal
import time

from check.drive.bystander import Bystander
from check.drive.device import Device, fresh_text
from check.drive.program import Command
from check.record import Line

BACKLOG = 300
"""Messages of 1,000 bytes: more than three pipes hold."""


def cut_short(person: Bystander) -> None:
    device, writer = person.live
    person.insist(device, "sync")
    texts = tuple(fresh_text(person.rng).split()[0].ljust(1000, ".") for _ in range(BACKLOG))
    key = texts[0].rstrip(".")
    person.insist(writer, "send", person.at, "--lines", "--key", key, stdin=texts)
    shown: list[Line] = []
    for ending in (signal.SIGKILL, signal.SIGPIPE, signal.SIGTERM):
        shown += _end_behind_a_full_pipe(person, device, ending)

    def sync() -> bool:
        ran = device.run("sync")
        shown.extend(ran.lines)
        return ran.code == 0

    person.persist("sync", sync)
    got = sorted(line["text"].rstrip(".") for line in shown if "text" in line)
    want = sorted(text.rstrip(".") for text in texts)
    outcome = {"missing": sorted(set(want) - set(got)), "shown": len(got)}
    promise = "a `watch` that ends behind a full pipe loses and repeats nothing"
    person.expect(promise, outcome, {"missing": [], "shown": BACKLOG})


def _end_behind_a_full_pipe(person: Bystander, device: Device, ending: int) -> list[Line]:
    """SIGPIPE stands for closing the pipe. Gives what the pipe held."""
    watch = Command(device.setting, device.home, ["watch"])
    process, pipe = watch.process, watch.process.stdout
    assert pipe
    try:
        with open(f"/proc/self/fd/{pipe.fileno()}", "wb") as inlet:

            def full() -> bool:
                return process.poll() is not None or not select.select([], [inlet], [], 0)[1]

            person.persist("fill a pipe", full)
        time.sleep(0.1)  # Time to take more than it can print.
    except BaseException:
        process.kill()
        raise
    device.note("killed" if ending == signal.SIGKILL else "asleep")
    if ending == signal.SIGPIPE and process.poll() is None:
        # It stands still meanwhile, or it would write to a pipe that is about to be thrown away.
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        with open(f"/proc/self/fd/{pipe.fileno()}", "wb") as inlet:
            with pipe:
                lines = [json.loads(text) for text in pipe.read(1 << 20).split(b"\n")[:-1]]
            # A command that another thread is starting holds the pipe open until its `exec`.
            closed = select.poll()
            closed.register(inlet, select.POLLERR)
            closed.poll()
        process.send_signal(signal.SIGCONT)
        watch.expect_end()
    else:
        process.send_signal(ending)
        watch.expect_end()
        lines = list(watch.lines())
    watch.finish([])
    return lines
