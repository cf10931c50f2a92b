"""Commands that end late, or with no outcome."""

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


def commands_go_on_when_the_first_on_their_home_ends(scene: Scene) -> None:
    """A bot shares its home with a `watch`, and an approval that waits for a stopped follower.

    The `watch`, which began first, is ended. The control leaves it running.
    """
    scene.found(nodes=3)
    follower = scene.follow()
    scene.sign_up("ada", "bo")
    code = scene.offer("tablet", "ada")["code"]
    watch = scene.watch("ada")
    bot = scene.start("ada", "--timeout", "5", "send", "@bo", "--lines")
    follower.kill()
    time.sleep(3)
    scene.start("ada", "device", "approve", code)
    time.sleep(1)
    need(bot.say("one")["status"] == "saved", "the first text was not saved")
    if not scene.is_control:
        watch.process.terminate()
    time.sleep(0.5)
    answer = bot.say("two")
    expect(answer["status"] == "saved", f"the bot's next text ended as {answer}")


def a_removal_ends_within_its_timeout(scene: Scene) -> None:
    """The nodes freeze, and a device is named by the start of its id. The control gives it all."""
    scene.found()
    scene.sign_up("ada")
    tablet = scene.link("tablet", "ada")
    scene.run("ada", "sync")
    scene.nodes[0].signal(signal.SIGSTOP)
    time.sleep(1)  # A signal takes a moment to stop every thread.
    named = tablet if scene.is_control else tablet[:12]
    ran = scene.attempt("ada", "--timeout", "4", "device", "remove", named)
    took_s = ran.t - ran.began
    expect(took_s < 5.5, f"with `--timeout 4` it took {took_s:.1f} s, and exited {ran.code}")
