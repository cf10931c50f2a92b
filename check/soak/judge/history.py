"""Judges what devices hold: `history` and `search` during the run, and `export` at its end."""

from __future__ import annotations

from collections import defaultdict

from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import TOKEN, Model, Send, Sighting, claims_current, is_message
from check.soak.judge.returns import Returns
from check.soak.judge.streams import Order, explain_sender
from check.soak.judge.verdicts import Verdicts

FRESH = ("linked", "recovered", "rebuilt")


def exports(model: Model) -> list[Call]:
    """The last export of each audit, if it says that it is complete."""
    last = {(c.home, c.about["audit"]): c for c in model.calls if c.verb == "export"}
    return [call for call in last.values() if claims_current(call)]


def readable(model: Model, call: Call) -> set[Send]:
    return {s.send for s in model.sightings[call.n] if s.row.get("event") != "unreadable"}


def describe(model: Model, missing: list[Send]) -> str:
    send, more = missing[0], f" and {len(missing) - 1} more" if missing[1:] else ""
    return f"{send}{more}{model.faults_during(send.begin, send.saved)}"


def everything_stays(model: Model, v: Verdicts) -> None:
    held = [(call, readable(model, call)) for call in exports(model)]
    stored = set[Send]().union(*(sends for call, sends in held if call.about["audit"] in FRESH))
    audited = {model.devices[call.home].account for call, _ in held if call.about["audit"] in FRESH}
    expected = {send for account in audited for send in model.owed(account)}
    first_export = min((call.start for call, _ in held), default=0)
    expected = {send for send in expected if send.saved < first_export}
    lost = sorted(expected - stored, key=lambda send: send.saved)
    v.cases["P1"] += len(expected)
    if lost:
        v.broken("P1", f"no rebuilt, linked or recovered device has {describe(model, lost)}")
    for loss in (loss for loss in model.losses if loss["restore"]):
        backups(model, v, loss, expected, stored)
    upgraded = max((note["t"] for note in model.record.noted("upgraded")), default=-NEVER)
    if lost and lost[0].saved < upgraded:
        v.broken("U1", f"the old release had saved {lost[0]}")
    survivors = {note["home"] for note in model.record.noted("survivor")}
    for call, sends in held:
        how, device = call.about["audit"], model.devices[call.home]
        owed = [send for send in model.owed(device.account) if send.saved < call.start]
        owed = [s for s in owed if model.unblocked(device.account, s.account, call.start, call.end)]
        orphans = [send for send in owed if model.devices[send.home].confirmed_out < call.start]
        promises = {"P5": owed, "P11": orphans if how in FRESH else []}
        promises["P10"] = owed if how == "recovered" or call.home in survivors else []
        promises["C10"] = owed if how == "rebuilt" else []
        promises["U1"] = [send for send in owed if send.saved < upgraded]
        for promise, wanted in promises.items():
            v.cases[promise] += len(wanted)
            if missing := [send for send in wanted if send not in sends and send in stored]:
                v.broken(promise, f"{call} ({how}) lacks {describe(model, missing)}")
    same_on_all_devices(model, v, held)
    kept_after_restore(model, v, held)
    for call in model.calls:
        limited = "limit" in str(call.last.get("reason"))
        if call.about.get("farewell") and not limited and not v.holds("P10", call.code == 0):
            v.broken("P10", f"{call} could not chat at the end: {call.last} {call.errors[:100]}")


def backups(
    model: Model, v: Verdicts, loss: dict[str, float], owed: set[Send], kept: set[Send]
) -> None:
    before = [send for send in owed if send.saved < loss["since"]]
    v.cases["B1"] += len(before)
    if missing := sorted((s for s in before if s not in kept), key=lambda send: send.saved):
        v.broken("B1", f"the backup of {loss['since']:.2f} s lacks {describe(model, missing)}")
    # One instant: nothing is in it that began after something that it lacks had been saved.
    window = [s for s in model.sends.values() if s.is_text and s.lossy and not s.key]
    window = [s for s in window if loss["since"] <= s.saved < loss["until"] and not s.displaced]
    gone = [s for s in window if s not in kept and model.entitled(s.account, s)]
    if gone and not loss["follow"]:
        first = min(gone, key=lambda send: send.saved)
        if later := [send for send in window if send in kept and send.begin > first.saved]:
            v.broken("B1", f"the backup lacks {first}, yet holds the later {later[0]}")


def same_on_all_devices(model: Model, v: Verdicts, held: list[tuple[Call, set[Send]]]) -> None:
    first: dict[str, tuple[Call, set[Send]]] = {}
    for call, sends in held:
        account = model.devices[call.home].account
        crossing = {s for s in sends if not s.lossy and model.entitled(account, s) is None}
        other, theirs = first.setdefault(account, (call, crossing))
        if (crossing or theirs) and other is not call and not v.holds("G2", crossing == theirs):
            send = min(crossing ^ theirs, key=lambda send: send.begin)
            v.broken("G2", f"only one of {call} and {other} has {send}")


def kept_after_restore(model: Model, v: Verdicts, held: list[tuple[Call, set[Send]]]) -> None:
    restores = [loss for loss in model.losses if loss["restore"]]
    forgot = {n["home"] for n in model.record.notes if n["what"] in ("cache_deleted", "rewound")}
    for call, sends in held if restores else ():
        if call.home not in forgot:
            earlier = (c for c in model.calls_of[call.home] if c.verb in ("sync", "watch"))
            had = {s.send for c in earlier for s in model.sightings[c.n] if is_message(s.row)}
            missing = sorted((s for s in had - sends if s.lossy), key=lambda send: send.begin)
            if not v.holds("B4", not missing):
                v.broken("B4", f"{call} lacks what it had shown: {describe(model, missing)}")
    for send in model.sends.values() if restores else ():
        if send.seq is not None and send.begin > restores[0]["until"]:
            if not v.holds("B4", send.seq > 2**32):
                v.broken("B4", f"{send} came after the restore and has seq {send.seq}")


def histories(model: Model, v: Verdicts) -> None:
    """P12: a history that says that it is current has no hole, and is in order."""
    owed: dict[tuple[str, str], list[Send]] = defaultdict(list)
    for account in {device.account for device in model.devices.values()}:
        for send in model.owed(account):
            owed[account, send.chat].append(send)
    for call in model.calls:
        device = model.devices[call.home]
        if call.verb not in ("history", "export") or not claims_current(call):
            continue
        seen = model.sightings[call.n]
        in_order(v, call, seen)
        if call.verb == "export" or call.end > device.asked_out:
            continue
        # Of a full page, only what was begun after its first message was saved is sure to be on it.
        full = seen and len(call.rows) >= call.about["last"]
        floor = -NEVER if not full else NEVER if seen[0].send.lossy else seen[0].send.saved
        present = readable(model, call)
        missing = [
            send
            for send in owed[device.account, model.chat_key(device.account, call.about["chat"])]
            if floor < send.begin and send.saved < call.start and send not in present
            if model.unblocked(device.account, send.account, call.start, call.end)
        ]
        if not v.holds("P12", not missing):
            more = f" and {len(missing) - 1} more" if missing[1:] else ""
            why = explain_sender(model, missing[0], call.end) + model.faults_during(
                call.start, call.end
            )
            v.broken("P12", f"{call} gave no warning, and lacks {missing[0]}{more}{why}")


def in_order(v: Verdicts, call: Call, seen: list[Sighting]) -> None:
    orders: dict[str, Order] = defaultdict(Order)
    places: dict[str, int] = {}
    listed: set[Send] = set()
    for sighting in seen:
        send, seq = sighting.send, sighting.row["seq"]
        if not v.holds("C6", seq > places.get(send.chat, 0)):
            v.broken("C6", f"{call} lists {send} at seq {seq}, after seq {places[send.chat]}")
        if send in listed:
            v.broken("P8", f"{call} lists {send} twice")
        elif later := orders[send.chat].overtaken_by(send):
            v.broken("P8", f"{call} lists {send} after the later {later}")
        places[send.chat] = seq
        listed.add(send)


def outcomes(returns: Returns, changes: list[Send], account: str, call: Call) -> list[Send | None]:
    """The changes that may be the latest one that a reader has. None stands for no change."""
    possible = [s for s in changes if returns.may_have(account, s, call.end)]
    sure = [s for s in possible if returns.must_have(account, s, call)]
    latest = max((send.begin for send in sure), default=-NEVER)
    return [*(s for s in possible if s.saved >= latest), *([] if sure else [None])]


def edits_and_reactions(model: Model, v: Verdicts) -> None:
    returns = Returns(model)
    changes = returns.changes
    for call in model.calls:
        device = model.devices[call.home]
        if call.verb not in ("history", "export", "search") or call.end > device.asked_out:
            continue
        for seen in model.sightings[call.n] if claims_current(call) else ():
            row, quote = seen.row, seen.row.get("reply_to") or {}
            if row["id"] in changes or row.get("edited") or "text" not in row or "reactions" in row:
                state(
                    returns, v, call, seen.send, changes[row["id"]], row.get("text") or row["event"]
                )
                if call.verb == "export" and "text" in row:
                    reactions(returns, v, seen, changes[row["id"]])
            if (quoted := model.by_id.get(quote.get("id", ""))) and quote.get("excerpt"):
                if TOKEN.search(quote["excerpt"]):
                    state(returns, v, call, quoted, changes[quoted.id], quote["excerpt"])
        wanted = model.sends.get(call.about.get("word", ""))
        if wanted and claims_current(call) and wanted.saved < call.start and not wanted.lossy:
            untouched = not any(
                s.verb != "react" and s.begin < call.end for s in changes[wanted.id]
            )
            open_to = model.unblocked(device.account, wanted.account, call.start, call.end)
            if untouched and open_to and model.entitled(device.account, wanted):
                if not v.holds("C14", wanted in readable(model, call)):
                    why = explain_sender(model, wanted, call.end)
                    v.broken("C14", f"{call} did not find {wanted}{why}")


def state(
    returns: Returns, v: Verdicts, call: Call, send: Send, changes: list[Send], text: str
) -> None:
    """A1: the text is that of the latest edit by the author, or gone if the author deleted it."""
    account = returns.model.devices[call.home].account
    own = [change for change in changes if change.account == send.account]
    deletions = outcomes(returns, [s for s in own if s.verb == "delete"], account, call)
    edits = outcomes(returns, [s for s in own if s.verb == "edit"], account, call)
    allowed = {"deleted"} if any(deletions) else set()
    allowed |= {(edit or send).name for edit in edits} if None in deletions else set()
    token = TOKEN.search(text)
    if not v.holds("A1", (got := token.group() if token else text) in allowed):
        story = "; ".join(str(change) for change in changes if change.verb != "react")[:300]
        why = "".join({explain_sender(returns.model, change, call.end) for change in own})
        v.broken(
            "A1", f"{call} has {send.name} as {got}, not {sorted(allowed)}, after {story}{why}"
        )


def reactions(returns: Returns, v: Verdicts, seen: Sighting, changes: list[Send]) -> None:
    account = returns.model.devices[seen.call.home].account
    got = [(item["from"], item["emoji"]) for item in seen.row.get("reactions", [])]
    for name in {name for name, _ in got} | {s.account for s in changes if s.verb == "react"}:
        theirs = [send for send in changes if send.verb == "react" and send.account == name]
        allowed = [[s.text] if s else [] for s in outcomes(returns, theirs, account, seen.call)]
        if not v.holds("A2", [emoji for who, emoji in got if who == name] in allowed):
            v.broken("A2", f"{seen.call} has {got} on {seen.send.name}; {name} may have {allowed}")


CHECKS = [everything_stays, histories, edits_and_reactions]
