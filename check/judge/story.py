"""The record, arranged by message and by home. Every judgement reads this."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from math import inf
from typing import TypeVar

from check.record import (
    Answered,
    Enrolled,
    Event,
    Line,
    Mark,
    Membership,
    Phase,
    Printed,
    Ran,
    Read,
    Restored,
    Sent,
    Stage,
    Staged,
)

E = TypeVar("E", bound=Event)


@dataclass
class Message:
    sent: Sent
    number: int
    answers: list[Answered] = field(default_factory=list)
    settled: str | None = None
    saved_at: float = inf
    """When it was first called saved."""
    seen_at: float = inf
    """When any device first printed it."""

    @property
    def status(self) -> str:
        """The last word on it. A send under a key is saved if any try was."""
        if self.saved_at < inf:
            return "saved"
        if not self.answers:
            return "unanswered"
        return self.settled or str(self.answers[-1].line["status"])

    @property
    def stored_by(self) -> float:
        """When it was known to be in the store. Infinite if it never was."""
        return min(self.saved_at, self.seen_at)

    def __str__(self) -> str:
        sent = self.sent
        return f"{sent.text.split()[0]} ({self.status}; begun {sent.t:.2f} on {sent.home})"


@dataclass
class Home:
    name: str
    account: str
    device: str
    stages: list[Staged] = field(default_factory=list)
    printed: list[Printed] = field(default_factory=list)

    def times(self, *stages: Stage) -> list[float]:
        return [staged.t for staged in self.stages if staged.stage in stages]

    def first(self, stage: Stage) -> float:
        return min(self.times(stage), default=inf)

    def spans(self, *breaks: Stage) -> Iterator[tuple[float, list[Printed]]]:
        """What it printed, cut at these stages, each piece with the time of its end."""
        began = -inf
        for ended in [*self.times(*breaks), inf]:
            yield ended, [printed for printed in self.printed if began <= printed.t < ended]
            began = ended


class Story:
    def __init__(self, events: Iterable[Event]) -> None:
        self._events: dict[type, list[Event]] = defaultdict(list)
        for event in events:
            self._events[type(event)].append(event)
        self.homes = {e.home: Home(e.home, e.account, e.device) for e in self.all(Enrolled)}
        self.messages = {sent.text: Message(sent, n) for n, sent in enumerate(self.all(Sent))}
        self._memberships: dict[tuple[str, str], list[Membership]] = defaultdict(list)
        for change in self.all(Membership):
            self._memberships[change.chat, change.account].append(change)
        for staged in self.all(Staged):
            if staged.home in self.homes:
                self.homes[staged.home].stages.append(staged)
        self.runs: dict[str, list[Ran]] = defaultdict(list)
        for ran in self.all(Ran):
            self.runs[ran.home].append(ran)
        self._restores = self.all(Restored)
        self._follow_messages()

    def all(self, kind: type[E]) -> list[E]:
        return [event for event in self._events[kind] if isinstance(event, kind)]

    def sightings(self) -> Iterator[tuple[float, Home, Line]]:
        """Every line that stands for a message, in a stream or a history."""
        for printed in self.all(Printed):
            if "seq" in printed.line:
                yield printed.t, self.homes[printed.home], printed.line
        for read in self.all(Read):
            for line in read.lines:
                yield read.t, self.homes[read.home], line

    def known(self, lines: Iterable[Line]) -> list[Message]:
        return [self.messages[line["text"]] for line in lines if line.get("text") in self.messages]

    def inside(self, account: str, chat: str, began: float, ended: float) -> bool | None:
        """Whether an account was in a conversation all that time. None if it may have changed."""
        inside = False
        for change in self._memberships[chat, account]:
            if change.t <= began:
                inside = change.inside
            elif change.began <= ended:
                return None
        return inside

    def may_read(self, home: Home, message: Message) -> bool | None:
        return self.inside(home.account, message.sent.chat, message.sent.t, message.stored_by)

    def undone(self, message: Message) -> bool:
        """Whether a restore may have taken it from the store, as the docs say it does."""
        return any(message.sent.t < r.t and r.backup_t < message.stored_by for r in self._restores)

    def restored_by(self, t: float) -> bool:
        return any(restore.t < t for restore in self._restores)

    def phases(self, wanted: Phase) -> Iterator[tuple[float, float, str]]:
        """Each stretch of one phase: its start, its end, and the name of the latest fault."""
        marks = [Mark(0, "healed"), *sorted(self.all(Mark), key=lambda mark: mark.t)]
        # A rolling restart is no fault: the calm in which it begins goes on.
        marks = [mark for mark in marks if mark.phase != "restarting" or wanted == "restarting"]
        name = ""
        for mark, following in zip(marks, [*marks[1:], Mark(inf, "fault")], strict=True):
            name = mark.name or name
            if mark.phase == wanted:
                yield mark.t, following.t, name

    def _follow_messages(self) -> None:
        by_id: dict[str, Message] = {}
        for answer in self.all(Answered):
            message = self.messages[answer.text]
            message.answers.append(answer)
            if not answer.keyed:
                by_id[answer.line.get("id", "")] = message
            if answer.line["status"] == "saved":
                message.saved_at = min(message.saved_at, answer.t)
        for printed in self.all(Printed):
            self.homes[printed.home].printed.append(printed)
            line = printed.line
            if line.get("event") == "settled" and line["id"] in by_id:
                message = by_id[line["id"]]
                message.settled = line["status"]
                if line["status"] == "saved":
                    message.saved_at = min(message.saved_at, printed.t)
        for t, _, line in self.sightings():
            if line.get("text") in self.messages:
                message = self.messages[line["text"]]
                message.seen_at = min(message.seen_at, t)
