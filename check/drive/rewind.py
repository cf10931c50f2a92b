"""A home that is put back to an old copy, and sends before it has caught up."""

import shutil

from check.drive.bystander import Bystander

BACKLOG = 3000


def send_behind_a_backlog(ann: Bystander, bob: Bystander) -> None:
    """Bob is away throughout, so the order in which he is shown it all is his device's own work."""
    device = ann.live[0]
    group = ann.do("group", "create", "aside", bob.at)["chat"]
    for chat in (bob.at, group):
        ann.say(chat)
    for person in (ann, bob):
        person.do("sync")
    copy = device.path.with_name(f"{device.home}-copy")
    device.copy_to(copy)
    texts = tuple(f"backlog {n}" for n in range(BACKLOG))
    ann.insist(device, "send", bob.at, "--lines", "--key", "backlog", stdin=texts)
    shutil.rmtree(device.path)
    copy.rename(device.path)
    last = ann.say(group)[1]
    shown = [line["text"] for line in bob.insist_all(bob.live[0], "sync") if "text" in line]
    overtaken = len(shown) - 1 - shown.index(last) if last in shown else None
    outcome = {"shown": len(shown), "overtaken": overtaken}
    promise = "a rewound home's message follows all that it sent elsewhere since the copy"
    ann.expect(promise, outcome, {"shown": BACKLOG + 1, "overtaken": 0})
