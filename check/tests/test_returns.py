"""The soak's judgement of a returned member passes a true story, and fails each planted fault."""

import unittest
from dataclasses import dataclass, field

from check.record import Line
from check.soak.judge import history, revisions
from check.soak.judge.calls import Call, Record
from check.soak.judge.model import Model
from check.soak.judge.verdicts import Verdicts

TEXT = {"id": "text", "text": "m1z", "seq": 1}
VALUES = {"edit": ("m2z", "m3z"), "delete": ("", ""), "react": ("🙂", "👍")}
PROMISES = {"edit": "A1", "delete": "A1", "react": "A2"}


@dataclass
class Story:
    """Bo writes, Ada removes Cy, and Bo changes his message."""

    verb: str
    calls: list[Call] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.run("ada", "group create", {"chat": "g"}, members=["ada", "bo", "cy"])
        self.run("cy", "sync")
        self.run("bo", "send", {"id": "text", "status": "saved"}, text="m1z")
        self.run("cy", "sync", TEXT)
        self.act("ada", "remove", "cy")
        self.change(0)

    def run(self, home: str, command: str, *rows: Line, secs: int = 1, **about: object) -> Call:
        start = self.calls[-1].end + 1 if self.calls else 1
        call = Call(len(self.calls), home, command.split(), {"chat": "g", **about}, start)
        call.end, call.code = start + secs, 0
        call.outputs = [(start + n / 10, row) for n, row in enumerate(rows, 1)]
        self.calls.append(call)
        return call

    def act(self, by: str, act: str, name: str) -> Call:
        return self.run(by, f"group {act}", act=act, name=name)

    def change(self, n: int) -> None:
        saved = {"id": f"change {n}", "status": "saved"}
        self.run("bo", self.verb, saved, target="text", text=VALUES[self.verb][n])

    def line(self, n: int) -> Line:
        row = {"event": "revised", "id": f"change {n}", "from": "bo", "target": "text"}
        return row | {"change": revisions.EVENTS[self.verb], "value": VALUES[self.verb][n]}

    def exports(self, n: int | None) -> list[str]:
        """The promises that are broken if Cy now has the message with that change, or with none."""
        value = VALUES[self.verb][n or 0]
        changed: dict[str, Line] = {
            "edit": TEXT | {"text": value, "edited": True},
            "delete": {"id": "text", "event": "deleted", "seq": 1},
            "react": TEXT | {"reactions": [{"from": "bo", "emoji": value}]},
        }
        return self.broken_by("export", TEXT if n is None else changed[self.verb])

    def broken_by(self, command: str, *rows: Line) -> list[str]:
        self.run("cy", command, *rows)
        home = {"what": "home", "t": 0, "role": "visitor", "fronted": False}
        notes = [home | {"home": it, "account": it} for it in ("ada", "bo", "cy", "di")]
        model, verdicts = Model(Record(self.calls, [{"what": "run"}, *notes])), Verdicts()
        history.edits_and_reactions(model, verdicts)
        revisions.revisions(model, verdicts)
        self.calls.pop()
        return sorted(verdicts.evidence)


class ReturnedMember(unittest.TestCase):
    def test_a_missed_change_is_kept_out_until_the_addition_and_then_demanded(self) -> None:
        for verb, promise in PROMISES.items():
            story = Story(verb)
            for with_it, without in (([promise], []), ([], [promise])):
                self.assertEqual(story.exports(0), with_it, verb)
                self.assertEqual(story.broken_by("sync", story.line(0)), with_it, verb)
                self.assertEqual(story.exports(None), without, verb)
                self.assertEqual(story.broken_by("sync"), without, verb)
                story.act("ada", "add", "cy")

    def test_an_unconfirmed_addition_may_bring_the_last_word_and_no_earlier_one(self) -> None:
        for verb in ("edit", "react"):
            story = Story(verb)
            story.change(1)
            story.act("ada", "add", "cy").code = 4
            self.assertEqual([story.exports(n) for n in (None, 0, 1)], [[], [PROMISES[verb]], []])
            self.assertEqual(story.broken_by("sync", story.line(0)), [PROMISES[verb]])

    def test_what_the_adder_lacks_is_demanded_once_a_member_who_has_it_has_run(self) -> None:
        for verb, promise in PROMISES.items():
            story = Story(verb)
            story.act("ada", "add", "di")
            story.act("di", "add", "cy")
            self.assertEqual([story.exports(n) for n in (None, 0)], [[], []])
            story.run("bo", "watch", secs=31)
            self.assertEqual([story.exports(n) for n in (None, 0)], [[promise], []])

    def test_a_line_is_true_and_comes_once(self) -> None:
        for verb, promise in PROMISES.items():
            story = Story(verb)
            story.act("ada", "add", "cy").code = 4
            line = story.line(0)
            self.assertEqual(story.broken_by("sync", line), [])
            self.assertEqual(story.broken_by("sync", line, line), [promise])
            for name in ("id", "from", "target", "value"):
                self.assertEqual(story.broken_by("sync", line | {name: "other"}), [promise], name)

    def test_no_line_follows_a_later_word(self) -> None:
        for verb in ("edit", "react"):
            story = Story(verb)
            story.act("ada", "add", "cy")
            story.change(1)
            lines = story.line(0), story.line(1) | {"event": revisions.EVENTS[verb]}
            self.assertEqual(story.broken_by("sync", *lines), [])
            self.assertEqual(story.broken_by("sync", *reversed(lines)), [PROMISES[verb]])
