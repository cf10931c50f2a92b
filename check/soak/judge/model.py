"""What a record says happened: who sent what, what became of it, and who was entitled to it."""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from check.record import Line
from check.soak.judge.calls import NEVER, Call, Record

TOKEN = re.compile(r"\bm\d+z\b")
SENDING = ("send", "reply", "edit", "delete", "react")
PLACEHOLDERS = ("deleted", "unreadable")
ANNOTATIONS = ("edited", "reaction", "retracted")


def is_message(row: Line) -> bool:
    return "id" in row and ("text" in row or row.get("event") in PLACEHOLDERS)


def answers(call: Call) -> list[tuple[float, Line]]:
    return [(at, row) for at, row in call.outputs if "status" in row and "event" not in row]


def claims_current(call: Call) -> bool:
    """Whether a `sync`, `history`, `search` or `export` ended by saying that it had everything."""
    quiet = call.verb == "sync" or not call.errors
    return call.code == 0 and quiet and not any(map(says_held, call.rows))


def says_held(row: Line) -> bool:
    return row.get("event") == "held" or row.get("current") is False


@dataclass
class Attempt:
    call: Call
    line: int
    begin: float
    end: float
    answer: Line

    @property
    def status(self) -> str:
        return str(self.answer.get("status", "unanswered"))


@dataclass(eq=False)
class Send:
    """A text, edit, deletion or reaction. One under a key may have several attempts."""

    name: str
    verb: str
    home: str
    account: str
    chat: str
    text: str
    key: str
    target: str
    attempts: list[Attempt] = field(default_factory=list)
    id: str = ""
    settled: str = ""
    told_saved: float = NEVER  # when its sender was told so
    saved: float = NEVER  # the same, or when another device first had it
    closed: float = NEVER  # when its sender stopped trying
    lossy: bool = False  # a restore may rightly lack it
    displaced: bool = False  # its key was answered with another text's id
    seq: int | None = None
    begin: float = NEVER

    @property
    def is_text(self) -> bool:
        return self.verb in ("send", "reply")

    @property
    def file(self) -> Line:
        return dict(self.attempts[0].call.about.get("file", {}))

    @property
    def last_saved(self) -> float:
        """If a restore may have lost it, any later attempt may have saved it anew."""
        return max(self.saved, self.attempts[-1].end) if self.lossy else self.saved

    @property
    def refused(self) -> bool:
        statuses = {attempt.status for attempt in self.attempts}
        ended_so = len(self.attempts) == 1 and self.settled == "refused" and not self.lossy
        return statuses == {"refused"} or ended_so

    def __str__(self) -> str:
        status = self.attempts[0].status + (f", settled {self.settled}" if self.settled else "")
        when = f"begun {self.begin:.2f} s, {status} {self.attempts[0].end:.2f} s"
        return f"{self.verb} {self.name} from {self.home} to {self.chat[:12]} ({when})"


@dataclass
class Sighting:
    call: Call
    at: float
    row: Line
    send: Send


class Timeline:
    """A yes-or-no state that commands change. While one is under way the state is not known."""

    def __init__(self, initial: bool) -> None:
        self.spans: list[tuple[float, float, bool]] = [(-NEVER, NEVER, initial)]

    def change(self, begin: float, end: float, value: bool) -> None:
        """Changes come in order of their beginning. `end` is NEVER for one that did not succeed."""
        since, until, state = self.spans[-1]
        if until == NEVER and state == value:
            return
        if until == NEVER:
            self.spans[-1] = (since, begin, state)
        if end < NEVER:
            self.spans.append((end, NEVER, value))

    def during(self, begin: float, end: float) -> bool | None:
        for since, until, state in self.spans:
            if since <= begin and end <= until:
                return state
        return None


@dataclass
class Device:
    account: str
    role: str
    born: float
    fronted: bool
    id: str = ""
    joined: float = NEVER
    asked_out: float = NEVER
    confirmed_out: float = NEVER


class Model:
    def __init__(self, record: Record) -> None:
        self.record, self.calls = record, record.calls
        self.run = record.noted("run")[0]
        self.faults, self.losses = record.noted("fault"), record.noted("loss")
        for fork in record.noted("forked"):  # The restore that follows it mends what it lost.
            mended = min(
                (loss["t"] for loss in self.losses if loss["t"] > fork["t"]), default=NEVER
            )
            self.losses.append(fork | {"t": mended, "restore": False, "follow": True})
        self.devices = {
            note["home"]: Device(note["account"], note["role"], note["t"], note["fronted"])
            for note in record.noted("home")
        }
        self.calls_of: dict[str, list[Call]] = defaultdict(list)
        self.members: dict[tuple[str, str], Timeline] = defaultdict(lambda: Timeline(False))
        self.admins: dict[tuple[str, str], Timeline] = defaultdict(lambda: Timeline(False))
        self.blocks: dict[tuple[str, str], Timeline] = defaultdict(lambda: Timeline(False))
        self.contacts: dict[tuple[str, str], Timeline] = defaultdict(lambda: Timeline(False))
        self.sends: dict[str, Send] = {}
        self.by_id: dict[str, Send] = {}
        self.sightings: dict[int, list[Sighting]] = defaultdict(list)
        self.strangers: list[tuple[Call, Line]] = []
        self._owed: dict[str, list[Send]] = {}
        for call in self.calls:
            self.calls_of[call.home].append(call)
            self._follow_devices(call)
            self._follow_states(call)
            if call.verb in SENDING:
                self._follow_sends(call)
        self._decide_fates()
        self._identify_rows()

    def _follow_devices(self, call: Call) -> None:
        status = call.last.get("status")
        if call.verb in ("signup", "link", "recover") and "device" in call.last:
            self.devices[call.home].id = call.last["device"]
        joins = call.home if call.verb == "signup" and call.code == 0 else call.about.get("adds")
        if joins and (call.verb == "signup" or status in ("done", "confirmed", "removing")):
            self.devices[joins].joined = min(self.devices[joins].joined, call.end)
        for device in (self.devices[name] for name in call.about.get("removes", [])):
            device.asked_out = min(device.asked_out, call.start)
            if status == "confirmed" and not self._warned_and_lost(call):
                device.confirmed_out = min(device.confirmed_out, call.end)

    def _warned_and_lost(self, call: Call) -> bool:
        """A removal may say that the backup lacks it. A restore may then undo it."""
        lost = any(overlaps(call.start, call.end, loss) for loss in self.losses)
        return lost and call.last.get("backed_up") is False

    def _follow_states(self, call: Call) -> None:
        account, name = self.devices[call.home].account, call.about.get("name", "")
        end = call.end if call.code == 0 else NEVER
        # What a restore may lack is in doubt until the devices have had their chance to repeat it.
        mended = [loss["t"] for loss in self.losses if overlaps(call.start, call.end, loss)]
        late = max([end, *mended])
        if call.args[:2] == ["group", "create"] and call.code == 0:
            for member in call.about["members"]:
                self.members[call.last["chat"], member].change(call.start, late, True)
            self.admins[call.last["chat"], account].change(call.start, late, True)
        elif "act" in call.about and (call.code == 0 or "forbidden" not in call.about):
            self._follow_group(call, end, late)
        elif call.verb in ("block", "unblock"):
            self.blocks[account, name].change(call.start, late, call.verb == "block")
        elif call.verb == "contact" and name:
            self.contacts[account, name].change(call.start, late, call.args[1] == "add")

    def _follow_group(self, call: Call, end: float, late: float) -> None:
        act, chat, name = (call.about[field] for field in ("act", "chat", "name"))
        if act == "add":
            self.members[chat, name].change(call.start, late, True)
        if act in ("remove", "leave"):
            self.members[chat, name].change(call.start, end, False)
            self.admins[chat, name].change(call.start, end, False)
        if act in ("admin add", "admin remove", "hand-over"):
            self.admins[chat, name].change(call.start, late, act != "admin remove")
        if act == "hand-over":
            self.admins[chat, self.devices[call.home].account].change(call.start, late, False)
        if heir := call.about.get("heir"):
            self.admins[chat, heir].change(call.start, end, True)

    def _follow_sends(self, call: Call) -> None:
        about, given, account = call.about, answers(call), self.devices[call.home].account
        lines = call.inputs if "--lines" in call.args else [(call.start, about["text"])]
        for line, (begin, text) in enumerate(lines):
            token = TOKEN.search(text)
            name = token.group() if token else f"call{call.n}"
            if name not in self.sends:
                chat, key = self.chat_key(account, about["chat"]), about.get("key", "")
                target = about.get("target", "")
                self.sends[name] = Send(
                    name, call.verb, call.home, account, chat, text, key, target
                )
            # A process that was killed may have handed the line to the home's owner just before.
            end, answer = given[line] if line < len(given) else (call.end + 1, {})
            self.sends[name].attempts.append(Attempt(call, line, begin, end, answer))

    def _decide_fates(self) -> None:
        for send in self.sends.values():
            send.begin = send.attempts[0].begin
            ids = [attempt.answer["id"] for attempt in send.attempts if "id" in attempt.answer]
            send.id = ids[0] if ids else ""
            saves = [attempt.end for attempt in send.attempts if attempt.status == "saved"]
            send.told_saved = min(saves, default=NEVER)
            send.closed = min(send.told_saved, max(attempt.end for attempt in send.attempts))
            if send.id:
                send.displaced = self.by_id.setdefault(send.id, send) is not send
        for call in self.calls:
            for at, row in call.outputs if call.verb in ("sync", "watch") else ():
                if row.get("event") == "settled" and (sent := self.by_id.get(row["id"])):
                    sent.settled = row["status"]
                    if row["status"] == "saved":
                        sent.told_saved = min(sent.told_saved, at)
        for send in self.sends.values():
            send.saved = send.told_saved

    def _identify_rows(self) -> None:
        for call in self.calls:
            for at, row in call.outputs if call.verb not in SENDING else ():
                if not is_message(row) and row.get("event") not in ANNOTATIONS:
                    continue
                send = self.by_id.get(row["id"])
                if not send and (token := TOKEN.search(row.get("text") or row.get("value") or "")):
                    send = self.sends.get(token.group())
                if not send:
                    if is_message(row):
                        self.strangers.append((call, row))
                    continue
                self.sightings[call.n].append(Sighting(call, at, row, send))
                if at < send.saved and call.home != send.home:
                    send.saved = at
                if send.seq is None:
                    send.seq = row.get("seq")
        for send in self.sends.values():
            send.lossy = any(overlaps(send.begin, send.saved, loss) for loss in self.losses)

    @staticmethod
    def chat_key(account: str, chat: str) -> str:
        return "@" + "+".join(sorted({account, chat[1:]})) if chat.startswith("@") else chat

    def is_member(self, account: str, chat: str, begin: float, end: float) -> bool | None:
        if chat.startswith("@"):
            return account in chat[1:].split("+")
        return self.members[chat, account].during(begin, end)

    def entitled(self, account: str, send: Send) -> bool | None:
        return self.is_member(account, send.chat, send.begin, send.last_saved)

    def owed(self, account: str) -> list[Send]:
        """The texts that the account must be able to read, in the order of their saving."""
        if account not in self._owed:
            sends = [s for s in self.sends.values() if s.is_text and s.saved < NEVER]
            sends = [s for s in sends if not (s.lossy or s.displaced) and self.entitled(account, s)]
            sends = [s for s in sends if s.begin < self.devices[s.home].confirmed_out]
            self._owed[account] = sorted(sends, key=lambda send: send.saved)
        return self._owed[account]

    def unblocked(self, account: str, author: str, begin: float, end: float) -> bool:
        return self.blocks[account, author].during(begin, end) is False

    def all_sightings(self) -> Iterator[Sighting]:
        for sightings in self.sightings.values():
            yield from sightings

    def after_calm(self, since: float, secs: float) -> float:
        """The first moment at which no fault has been in force for `secs` seconds after `since`."""
        for fault in self.faults:
            if fault["heal"] > since:
                if fault["begin"] >= since + secs:
                    break
                since = fault["heal"]
        return since + secs

    def faults_during(self, begin: float, end: float) -> str:
        names = [f["name"] for f in self.faults if f["begin"] <= end and begin <= f["heal"] + 1]
        return f" [during {', '.join(names[:3])}]" if names else ""


def overlaps(begin: float, end: float, loss: Line) -> bool:
    return bool(begin <= loss["until"] and end >= loss["since"])
