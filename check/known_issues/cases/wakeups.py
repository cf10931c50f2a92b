"""Wake-ups that are missing, or needless."""

import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from check.drive.program import spawn
from check.known_issues.case import expect
from check.known_issues.scene import PATIENCE_S, Scene, need
from check.procedures.waiting import until


def _found_with_pushes(scene: Scene) -> list[bytes]:
    """Ann has written to Bob. It gives the growing list of the wake-ups for her phone."""
    posts: list[bytes] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            posts.append(self.rfile.read(int(self.headers["content-length"])))
            self.send_response(201)
            self.send_header("content-length", "0")
            self.end_headers()

        def log_message(self, *_: object) -> None:
            """It prints nothing."""

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    spawn(server.serve_forever)
    address = f"127.0.0.1:{server.server_port}"
    scene.found(settings=(f'wakeups.stub="{address}"',))
    scene.sign_up("ann", "bob")
    scene.run("ann", "send", "@bob", "hello")
    scene.run("ann", "privacy", "--receipts", "off")
    scene.run("ann", "wakeups", "on", f"http://{address}/phone")
    return posts


def _order(scene: Scene, verb: str) -> None:
    """It need only hold on the account's own shard, which decides about wake-ups."""
    result = scene.program.operate(scene.operator, "account", verb, "ann")
    need(result.ok or "the order is saved" in result.said, f"`account {verb}` {result}")


def a_message_from_a_suspension_wakes_when_that_ends(scene: Scene) -> None:
    """The control sends it just after the suspension."""
    posts = _found_with_pushes(scene)
    _order(scene, "suspend")
    if not scene.is_control:
        scene.run("bob", "send", "@ann", "urgent")
    time.sleep(3)
    _order(scene, "resume")
    if scene.is_control:
        scene.run("bob", "send", "@ann", "urgent")
    expect(until(lambda: posts, 30), "no wake-up came, in the suspension or in 30 s after it")


def a_message_that_watch_has_shown_wakes_no_one(scene: Scene) -> None:
    """The `watch` ends in good order. The control runs `sync` after it."""
    posts = _found_with_pushes(scene)
    watch = scene.watch("ann")
    time.sleep(3)
    scene.run("bob", "send", "@ann", "seen")
    is_shown = until(lambda: any(it.get("text") == "seen" for it in watch.lines), PATIENCE_S)
    need(is_shown, "`watch` printed nothing")
    time.sleep(2)
    watch.process.terminate()
    watch.process.wait()
    if scene.is_control:
        scene.run("ann", "sync")
    expect(not until(lambda: posts, 10), "a wake-up came for a message that had been printed")
