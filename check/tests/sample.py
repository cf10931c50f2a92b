"""A small record in which every promise holds, and the means to spoil it."""

from dataclasses import replace

from check.judge import JUDGEMENTS
from check.judge.story import Story
from check.record import (
    Answered,
    Enrolled,
    Event,
    Line,
    Membership,
    Polled,
    Printed,
    Read,
    Sent,
    Staged,
)

HOMES = {"ann.0": "ann", "ann.1": "ann", "bob.0": "bob", "bob.1": "bob", "cat.0": "cat"}


class Sample:
    """Ann and Bob chat in `x` and `y`; Cat left `x` at 5 s. Ann's `ann.1` is removed at 20 s."""

    def __init__(self) -> None:
        self.events: list[Event] = [Enrolled(0, home, name, home) for home, name in HOMES.items()]
        self.events += [Membership(0, 0, c, name, True) for c in "xy" for name in ("ann", "bob")]
        self.events += [Membership(0, 0, "x", "cat", True), Membership(5, 4, "x", "cat", False)]
        self.events += [Staged(1, "bob.0", "awake"), Printed(1, "bob.0", {"event": "ready"})]
        self.events += [Staged(19, "ann.1", "removing"), Staged(20, "ann.1", "removed")]
        self.lines: dict[str, Line] = {}
        for t, chat, text in [(10, "x", "one"), (11, "x", "two"), (30, "y", "three")]:
            self.send(t, "ann.0", chat, text, "saved")
            self.show(t + 0.2, "bob.0", text)
        for home in ("ann.0", "bob.0", "bob.1"):
            self.events.append(Read(900, home, "x", [self.lines["one"], self.lines["two"]], True))
            self.events.append(Read(900, home, "y", [self.lines["three"]], True))
        self.events.append(Read(900, "cat.0", "x", [], True))

    def send(
        self, t: float, home: str, chat: str, text: str, status: str, took_s: float = 0.1
    ) -> None:
        self.lines[text] = {
            "id": text,
            "chat": chat,
            "from": HOMES[home],
            "device": home,
            "text": text,
            "seq": len(self.lines),
            "at_ms": t * 1000,
        }
        self.events.append(Sent(t, home, chat, text, 10))
        code = {"code": "unavailable"} if status == "refused" else {}
        self.events.append(Answered(t + took_s, text, {"id": text, "status": status, **code}))

    def show(self, t: float, home: str, text: str, **changes: object) -> None:
        self.events.append(Printed(t, home, {**self.lines[text], **changes}))

    def unshow(self, text: str) -> None:
        self.events = [
            e for e in self.events if not (isinstance(e, Printed) and e.line.get("text") == text)
        ]

    def rewrite(self, home: str, chat: str, *texts: str) -> None:
        """Replaces a last history."""
        for n, event in enumerate(self.events):
            if isinstance(event, Read) and (event.home, event.chat) == (home, chat):
                self.events[n] = replace(event, lines=[self.lines[text] for text in texts])

    def poll(self, **changes: object) -> None:
        """Ann's devices give their status before the removal. The second's has these changes."""
        status = {"epoch": 1, "root": "r", "key_check": "k", "members": ["ann.0", "ann.1"]}
        self.events.append(Polled(8, "ann", {"ann.0": status, "ann.1": {**status, **changes}}))

    def poll_unsettled(self) -> None:
        """Ann's devices agree in all, but have no safe key."""
        status = {"epoch": 1, "root": "r", "key_check": None, "members": ["ann.0", "ann.1"]}
        self.events.append(Polled(8, "ann", {"ann.0": status, "ann.1": status}))

    def broken(self) -> set[str]:
        story = Story(self.events)
        return {judgement.__name__ for judgement in JUDGEMENTS if any(judgement(story))}
