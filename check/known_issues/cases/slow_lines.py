"""Sound clusters with one thin line."""

import time

from check.drive.program import spawn
from check.known_issues.case import expect
from check.known_issues.lines import PEER, ThinLine
from check.known_issues.scene import Running, Scene, need, port_of
from check.record import now


def _flood(sender: Running, texts_per_s: int) -> None:
    """Writes texts of 2,000 bytes for two minutes."""

    def write() -> None:
        for _ in range(texts_per_s * 120):
            sender.write("x" * 2000)
            time.sleep(1 / texts_per_s)

    spawn(write)


def a_device_sends_past_one_thin_link_between_nodes(scene: Scene) -> None:
    """Ada's node is at one end of a link that others fill, and her group is led at the other.

    The control leaves the link fast.
    """
    feeding, fed = 4, 5  # A node is dialled only by those with higher numbers.
    scene.found(nodes=5, shards=30)
    node = scene.nodes[feeding - 1]
    link = ThinLine(port_of(node.name), scene.move(node), "down", 100_000, only=PEER)
    scene.start_nodes()
    status = scene.program.operate(scene.operator, "status").last
    placement: list[list[int]] = status["nodes"][0]["report"]["map"]["placement"]

    def nodes_of(id_: str) -> list[int]:
        """The first of them leads."""
        return placement[int(id_[:8], 16) * len(placement) >> 32]

    def person(homes: set[int]) -> str:
        while True:
            scene.sign_up(name := scene.fresh("user"))
            if nodes_of(scene.run(name, "status").last["account"])[0] in homes:
                own_chat = scene.run(name, "send", f"@{name}", "note").last["chat"]
                if nodes_of(own_chat)[0] != feeding:
                    return name

    def group(founder: str, member: str) -> str:
        while True:
            made = scene.run(founder, "group", "create", scene.fresh("group"), f"@{member}")
            chat: str = made.last["chat"]
            if nodes_of(chat)[0] == feeding and fed not in nodes_of(chat):
                return chat

    ada, cy, bo, di = person({fed}), person({fed}), person({1, 2, 3}), person({1, 2, 3})
    chat, busy_chat = group(bo, ada), group(di, cy)
    scene.watch(ada)
    sender, other = (
        scene.start(bo, "send", chat, "--lines"),
        scene.start(di, "send", busy_chat, "--lines"),
    )
    other.say("hello")
    link.is_slow = not scene.is_control
    _flood(other, 100)
    time.sleep(20)
    ends, until_t = list[str](), now() + 45
    while now() < until_t and "saved" not in ends:
        need(sender.say("from bo")["status"] == "saved", "Bo's text was not saved either")
        ends.append(scene.attempt(ada, "send", chat, "from ada").last.get("status", "nothing"))
    expect("saved" in ends, f"Ada's sends ended as {ends}, while all of Bo's were saved")
