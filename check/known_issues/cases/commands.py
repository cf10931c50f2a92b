"""Commands that end with no outcome."""

import signal
import time

from check.known_issues.case import expect
from check.known_issues.scene import PATIENCE_S, Running, Scene, need
from check.procedures.waiting import until
from check.soak.drive.cluster import SetupError


def _send_into_frozen_nodes(scene: Scene, sender: Running) -> str:
    """Gives the id of an unconfirmed send. One that finds no connection is refused instead."""
    for _ in range(5):
        is_saved = until(lambda: sender.say("one")["status"] == "saved", PATIENCE_S)
        need(is_saved, "no text was saved")
        for node in scene.nodes:
            node.signal(signal.SIGSTOP)
        time.sleep(1)  # A signal takes a moment to stop every thread.
        if (answer := sender.say("two"))["status"] == "unconfirmed":
            return str(answer["id"])
        for node in scene.nodes:
            node.signal(signal.SIGCONT)
    raise SetupError("no send ended as unconfirmed")


def a_send_is_settled_after_a_power_cut(scene: Scene) -> None:
    """A send gets no answer, and the nodes lose power but no data. The control only kills them."""
    scene.found(nodes=3)
    scene.follow()
    scene.sign_up("ada", "bo")
    scene.run("bo", "send", "@ada", "hello")
    sender = scene.start("bo", "send", "@ada", "--lines")
    unconfirmed = _send_into_frozen_nodes(scene, sender)
    assert sender.process.stdin
    sender.process.stdin.close()
    sender.process.wait()
    scene.kill_nodes()
    if not scene.is_control:
        for node in scene.nodes:
            node.reboot()
    scene.start_nodes()
    lines = [line for _ in range(2) for line in scene.run("bo", "sync").lines]
    settled = [line for line in lines if line.get("event") == "settled"]
    ends = [line["status"] for line in settled if line["id"] == unconfirmed]
    expect(ends[-1:] in (["saved"], ["refused"]), f"the send was settled as {ends}")
