"""Judges the `revised` lines of `sync` and `watch`: each is true and new, and none is left out."""

from __future__ import annotations

from check.record import Line
from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import Model, Send
from check.soak.judge.returns import Returns, replaces
from check.soak.judge.streams import Life, lives, moments
from check.soak.judge.verdicts import Verdicts

EVENTS = {"edit": "edited", "delete": "retracted", "react": "reaction"}


def promise_of(event: object) -> str:
    return "A2" if event == "reaction" else "A1"


def counts(model: Model, change: Send) -> bool:
    target = model.by_id.get(change.target)
    return change.verb == "react" or not target or target.account == change.account


def named(returns: Returns, row: Line) -> list[Send]:
    """The changes that a line can stand for. A sender that was killed may have learned no id."""
    known = returns.model.by_id.get(row["id"])
    said = row.get("from"), row.get("change"), row.get("value")
    return [
        change
        for change in returns.changes[row.get("target", "")]
        if (change is known if known else not change.id) and counts(returns.model, change)
        if said == (change.account, EVENTS[change.verb], change.text)
    ]


def flaw(
    returns: Returns, life: Life, told: dict[Send, float], change: Send, call: Call, at: float
) -> str:
    model, born = returns.model, life.history_before
    account = model.devices[life.home].account
    if not returns.may_have(account, change, at):
        return "that it was not to get"
    if change in told and not change.lossy:
        return "a second time"
    if returns.is_firm(change, born, at) and model.entitled(account, change) is False:
        if returns.passed(account, change) < born:
            return "that is older than its cache"
    for other in returns.changes[change.target]:
        if told.get(other, NEVER) < at and replaces(other, change) and not other.lossy:
            if other.begin > change.last_saved:
                return f"after the later {other}"
    if call.verb == "sync" and model.blocks[account, change.account].during(call.start, call.end):
        return "of a blocked account" if any(moments(call)) else ""
    return ""


def only_true_lines(returns: Returns, v: Verdicts, life: Life) -> dict[Send, float]:
    """Gives the time at which the stream first told of each change, by any event."""
    told = dict(life.shown)
    for call in life.calls:
        for at, row in call.outputs:
            if row.get("event") != "revised":
                continue
            flaws = {it: flaw(returns, life, told, it, call, at) for it in named(returns, row)}
            sound = [change for change, why in flaws.items() if not why]
            if v.holds(promise := promise_of(row.get("change")), sound):
                told[sound[0]] = at
            else:
                why = next(iter(flaws.values()), "that no one with the right has made")
                v.broken(promise, f"{call} printed a change {why}: {row}")
    return told


def last_words(returns: Returns, life: Life) -> list[Send]:
    """What the account missed of the messages that this stream had shown, and nothing replaced."""
    model = returns.model
    account = model.devices[life.home].account
    return [
        change
        for target, shown in life.shown.items()
        for change in returns.changes.get(target.id, ())
        if counts(model, change)
        if returns.was_out(account, change, max(change.last_saved, shown, life.news_from))
        if not any(
            other.verb == "delete" or (replaces(other, change) and other.last_saved > change.begin)
            for other in returns.changes[target.id]
            if other is not change and not other.refused and counts(model, other)
        )
    ]


def none_left_out(returns: Returns, v: Verdicts, life: Life, told: dict[Send, float]) -> None:
    model, device = returns.model, returns.model.devices[life.home]
    claims = [(call, at) for call in life.calls for at in moments(call) if at < device.asked_out]
    kills = [call for call in life.calls if call.signal == 9 and not life.replay]
    for change in last_words(returns, life):
        due = next((it for it in claims if returns.must_have(device.account, change, it[0])), None)
        if not due or not model.unblocked(device.account, change.account, change.begin, due[1]):
            continue
        call, at = due
        if not v.holds(promise := promise_of(EVENTS[change.verb]), told.get(change, NEVER) <= at):
            # A killed reader may lose the one line that it was writing.
            fit = (k for k in kills if not returns.was_out(device.account, change, k.end))
            if change not in told and (kill := next((k for k in fit if k.start < at), None)):
                kills.remove(kill)
            else:
                v.broken(promise, f"{call} was current, and had not told of the missed {change}")


def revisions(model: Model, v: Verdicts) -> None:
    returns = Returns(model)
    for home, device in model.devices.items():
        for replay in (False, True) if device.role == "bot" else (False,):
            for life in lives(model, home, replay):
                none_left_out(returns, v, life, only_true_lines(returns, v, life))


CHECKS = [revisions]
