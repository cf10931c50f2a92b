"""Judges the streams of `sync` and `watch`: each message once, in order, and none left out."""

from __future__ import annotations

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import Model, Send, Sighting, claims_current, is_message, says_held
from check.soak.judge.verdicts import Verdicts


@dataclass
class Life:
    """A home's plain or `--after` stream, between two times that its cache was lost or rewound."""

    home: str
    replay: bool
    begin: float
    end: float
    history_before: float  # What was saved before this is only history.
    news_from: float  # What was begun after this must be shown.
    earlier: dict[Send, float]  # What was shown in an earlier life, and still counts.
    may_repeat: bool = False
    calls: list[Call] = field(default_factory=list)
    shown: dict[Send, float] = field(default_factory=dict)
    excused: set[Send] = field(default_factory=set)


def moments(call: Call) -> Iterator[float]:
    """The times at which a call said that it had caught up."""
    if call.verb == "sync" and claims_current(call):
        yield call.end
    held = False
    for at, row in call.outputs if call.verb == "watch" else ():
        held = held or says_held(row)
        if row.get("event") == "ready" and not held:
            yield at


def lives(model: Model, home: str, replay: bool) -> list[Life]:
    device = model.devices[home]
    readers = [call for call in model.calls_of[home] if call.verb in ("sync", "watch")]
    breaks = [n for n in model.record.notes if n["what"] in ("cache_deleted", "rewound")]
    breaks = [note for note in breaks if note["home"] == home]
    starts, found = [device.born, *(note["t"] for note in breaks), NEVER], list[Life]()
    for number, (begin, end) in enumerate(itertools.pairwise(starts)):
        calls = [call for call in readers if begin <= call.start < end]
        current = min((at for call in calls for at in moments(call)), default=NEVER)
        life = Life(home, replay, begin, end, begin, current, {})
        if number == 0 and model.calls_of[home] and model.calls_of[home][0].verb == "signup":
            life.news_from = device.joined
        if number:
            last, copied = found[-1], breaks[number - 1].get("copied", NEVER)
            life.earlier = {s: at for s, at in (last.shown | last.earlier).items() if at < copied}
            if copied < NEVER:
                life.history_before, life.may_repeat = last.history_before, replay
                life.news_from = last.news_from if last.news_from < copied else current
                life.excused = last.excused
            elif all(call.verb == "link" for call in model.calls_of[home] if call.start < begin):
                life.history_before = last.history_before  # It had yet to finish joining.
        life.calls = [call for call in calls if ("after" in call.about) == replay]
        for call in life.calls:
            for seen in model.sightings[call.n]:
                life.shown.setdefault(seen.send, seen.at)
        found.append(life)
    return found


def once_and_in_order(model: Model, v: Verdicts, life: Life) -> None:
    promise = "W1" if life.replay else "P8"
    before = set[Send]() if life.may_repeat else set(life.earlier)
    # What a restore lost and its sender saved anew is new to a device with no memory of it.
    before -= {send for send in before if send.lossy and send.last_saved > life.begin}
    order = Order()
    for seen in (seen for call in life.calls for seen in model.sightings[call.n]):
        send = seen.send
        if not v.holds(promise, send not in before):
            v.broken(promise, f"{seen.call} showed {send} a second time")
            continue
        before.add(send)
        if not v.holds("C7", send.last_saved > life.history_before):
            why = f"the cache dates from {life.history_before:.2f} s"
            faults = model.faults_during(life.history_before, seen.at)
            v.broken("C7", f"{seen.call} showed {send} as new, though {why}{faults}")
        if later := order.overtaken_by(send):
            faults = model.faults_during(later.begin, seen.at)
            v.broken("P8", f"{seen.call} showed {send} after the later {later}{faults}")


class Order:
    """Takes messages as they are shown, and finds any that one from the same device overtook."""

    def __init__(self) -> None:
        self.latest: dict[object, Send] = {}

    def overtaken_by(self, send: Send) -> Send | None:
        if send.key and send.lossy:  # A repeat after a restore is a later send.
            return None
        stream = send.attempts[0].call.n
        scopes = {send.home: send.told_saved, (send.home, send.chat): send.closed}
        found = None
        for scope, done in scopes.items():
            other = self.latest.setdefault(scope, send)
            if other.begin > done:
                found = other
            elif send.begin > other.begin:
                self.latest[scope] = send
        other = self.latest.setdefault(stream, send)
        if other.attempts[0].line > send.attempts[0].line:
            return other
        self.latest[stream] = send
        return found


def due(model: Model, life: Life) -> list[Send]:
    account = model.devices[life.home].account
    return [
        send
        for send in model.owed(account)
        if life.news_from < send.begin and send.saved < life.end
        if send.home != life.home and send not in life.earlier
    ]


def lacks(model: Model, life: Life, send: Send, at: float) -> bool:
    """Whether the stream should have shown a message by now and has not."""
    if life.shown.get(send, NEVER) <= at or send in life.excused:
        return False
    return model.unblocked(model.devices[life.home].account, send.account, send.begin, at)


def excuse_kills(model: Model, v: Verdicts, life: Life, owed: list[Send]) -> None:
    """C9: each killed reader may lose the one line that it was writing."""
    for call in life.calls if not life.replay else ():
        if call.signal:
            v.holds("C9", True)
        if call.signal == 9:
            # A reader prints in order, so the lost line is one that an earlier claim did not cover.
            claimed = [c.start for c in life.calls if any(at < call.end for at in moments(c))]
            since = max(claimed, default=0)
            lost = (
                s for s in owed if s not in life.shown and s.saved > since and s.begin < call.end
            )
            life.excused |= set([s for s in lost if lacks(model, life, s, call.end)][:1])


def being_removed(model: Model, send: Send, at: float) -> bool:
    sender = model.devices[send.home]
    return sender.asked_out < at < sender.confirmed_out


def nothing_left_out(model: Model, v: Verdicts, life: Life, owed: list[Send]) -> None:
    promise, reported, passed, stopped = "W1" if life.replay else "C1", set[Send](), 0, None
    for call in life.calls:
        if call.about.get("whole") and call.code in (0, 4):
            no_other_held(model, v, life, owed, call)
        for at in moments(call):
            if at > model.devices[life.home].asked_out:
                return
            reach = passed
            while reach < len(owed) and owed[reach].saved < call.start:
                reach += 1
            missing = [send for send in owed[passed:reach] if lacks(model, life, send, at)]
            if not v.holds(promise, not (fresh := [s for s in missing if s not in reported])):
                reported.update(fresh)
                text = f"{call} was current without {explain(model, life, fresh, call.start, at)}"
                v.broken(promise, text)
                if stopped and not life.replay and fresh[0] not in life.shown:
                    v.broken("C9", f"after {stopped} got signal {stopped.signal}, {text}")
            passed, stopped = reach, None
        stopped = call if call.signal else stopped


def explain(model: Model, life: Life, missing: list[Send], begin: float, end: float) -> str:
    send, more = missing[0], f" and {len(missing) - 1} more" if missing[1:] else ""
    fate = f"shown at {life.shown[send]:.2f} s" if send in life.shown else "never shown"
    spans = model.blocks[model.devices[life.home].account, send.account].spans
    if ends := [since for since, _, blocked in spans if not blocked and 0 < since < send.begin]:
        fate += f"; its sender had been unblocked at {ends[-1]:.2f} s"
    return (
        f"{send}{more}: {fate}{explain_sender(model, send, end)}{model.faults_during(begin, end)}"
    )


def explain_sender(model: Model, send: Send, at: float) -> str:
    sender = model.devices[send.home]
    span = f"from {sender.asked_out:.2f} to {sender.confirmed_out:.2f} s"
    return f"; its sender's removal ran {span}" if sender.asked_out < at else ""


def no_other_held(model: Model, v: Verdicts, life: Life, owed: list[Send], call: Call) -> None:
    """P9: on a whole cluster, while one sender's removal is unfinished, the others are shown."""
    waiting = [s for s in owed if s.saved < call.start and life.shown.get(s, NEVER) > call.start]
    held = [
        s for s in waiting if being_removed(model, s, call.end) and lacks(model, life, s, call.end)
    ]
    for send in waiting if held else ():
        if send.home != held[0].home and not v.holds("P9", not lacks(model, life, send, call.end)):
            v.broken("P9", f"{call} held back {held[0]}, and with it {send}")


def in_time(model: Model, v: Verdicts, life: Life, owed: list[Send]) -> None:
    """P4 and W5, for a plain `watch`."""
    for call in (call for call in life.calls if call.verb == "watch" and not life.replay):
        until, late = min(call.signalled, call.end, model.devices[life.home].asked_out), []
        for send in owed:
            if send.saved < until and life.shown.get(send, NEVER) > call.start:
                since, sender = max(send.saved, call.start), model.devices[send.home]
                if sender.asked_out < life.shown.get(send, NEVER):
                    since = max(since, sender.confirmed_out)
                deadline = model.after_calm(since, 30)
                if deadline < until and not v.holds("P4", not lacks(model, life, send, deadline)):
                    late.append(send)
        if late:
            text = explain(model, life, late, late[0].begin, late[0].saved)
            v.broken("P4", f"{call} ran through 30 calm seconds without {text}")
        presence(model, v, life, owed, call, until)


def presence(
    model: Model, v: Verdicts, life: Life, owed: list[Send], call: Call, until: float
) -> None:
    changes = [(at, row["event"]) for at, row in call.outputs if row.get("event") in PRESENCE]
    for fault in model.faults:
        out = fault.get("out")
        if out and not out["up"] and out["begin"] + 10 < out["end"] < until:
            said = [event for at, event in changes if at < out["end"]]
            if said and not v.holds("W5", said[-1] == "offline"):
                v.broken("W5", f"{call} never said offline during {fault['name']}")
    for (left, gone), (back, event) in itertools.pairwise(changes):
        if (gone, event) == ("offline", "online") and back + 10 < until:
            older = [s for s in owed if s.saved < left - 3 and s.begin > call.start]
            missing = [send for send in older if lacks(model, life, send, back + 10)]
            if not v.holds("W5", not missing):
                text = explain(model, life, missing, left, back)
                v.broken("W5", f"{call} said online at {back:.2f} s without {text}")


PRESENCE = ("ready", "offline", "online")


def resets(v: Verdicts, life: Life, known: dict[str, Life]) -> None:
    for call in life.calls:
        origin, reset = (
            known.get(call.about["after"]),
            any(r.get("event") == "reset" for r in call.rows),
        )
        if origin is life and not v.holds("W2", not reset):
            v.broken("W2", f"{call} said reset to a position that its cache had given")
        spoke = any(map(is_message, call.rows)) or any(moments(call))
        if origin and origin.end <= life.history_before and spoke and not v.holds("W2", reset):
            v.broken("W2", f"{call} took a position from a deleted cache without a reset")
        known.update((row["position"], life) for row in call.rows if "position" in row)


def streams(model: Model, v: Verdicts) -> None:
    for home, device in model.devices.items():
        for replay in (False, True) if device.role == "bot" else (False,):
            positions: dict[str, Life] = {}
            for life in lives(model, home, replay):
                owed = due(model, life) if life.calls else []
                once_and_in_order(model, v, life)
                excuse_kills(model, v, life, owed)
                nothing_left_out(model, v, life, owed)
                in_time(model, v, life, owed)
                if replay:
                    resets(v, life, positions)


def blocks(model: Model, v: Verdicts) -> None:
    """A3: a command that begins while a block is in force prints nothing of the blocked account."""
    for call in model.calls:
        device = model.devices[call.home]
        if call.verb not in ("sync", "history", "search") or call.end > device.asked_out:
            continue
        if not claims_current(call):
            continue
        for (blocker, foe), timeline in list(model.blocks.items()):
            if blocker == device.account and timeline.during(call.start, call.end):
                since = max(begin for begin, _, _ in timeline.spans if begin <= call.start)
                leaked: list[Sighting] = [
                    s for s in model.sightings[call.n] if s.send.account == foe
                ]
                if not v.holds("A3", not leaked):
                    text = f"{call} printed {leaked[0].send}, blocked since {since:.2f} s"
                    v.broken("A3", text + model.faults_during(call.start, call.end))


CHECKS = [streams, blocks]
