"""Judges accounts, groups and the cluster: what `status`, `chats` and the operator were told."""

from __future__ import annotations

from collections import defaultdict

from check.record import Line
from check.soak.judge.calls import NEVER, Call
from check.soak.judge.history import exports
from check.soak.judge.model import Model, Send, is_message
from check.soak.judge.verdicts import Verdicts


def statuses(model: Model) -> list[Call]:
    return [call for call in model.calls if call.verb == "status" and "root" in call.last]


def same_keys(model: Model, v: Verdicts) -> None:
    first: dict[tuple[str, str], Call] = {}
    for call in statuses(model):
        row = call.last
        for name in ("epoch", "members", "grant", "revoke", "key_check"):
            if row.get(name) is not None and not row["removed"]:
                other = first.setdefault((row["root"], name), call)
                if other.home != call.home and not v.holds("P3", other.last[name] == row[name]):
                    v.broken("P3", f"{call} and {other} have one root, and differ in {name}")


def agreement(model: Model, v: Verdicts) -> None:
    """P4: an account's running devices, asked again and again after a heal, agree within 30 s."""
    rounds: dict[tuple[float, str], list[Call]] = defaultdict(list)
    for call in model.calls:
        if call.verb == "status" and "round" in call.about:
            watches = (other for other in model.calls_of[call.home] if other.verb == "watch")
            if any(watch.start < call.start < watch.end for watch in watches):
                rounds[call.about["round"], model.devices[call.home].account].append(call)
    apart: dict[str, float] = {}  # The asking waits for a change of the account that is under way.
    worst = 0.0
    for (at, account), calls in sorted(rounds.items()):
        views = {(call.last.get("root"), call.last.get("current")) for call in calls}
        if v.holds("P4", len(views) == 1 and all(current for _, current in views)):
            apart.pop(account, None)
            continue
        heal = max((fault["heal"] for fault in model.faults if fault["heal"] <= at), default=0)
        since = max(heal, apart.setdefault(account, at))
        worst = max(worst, at - since)
        if at > since + 30:
            del apart[account]
            said = {call.home: (call.last.get("epoch"), call.last.get("current")) for call in calls}
            v.broken(
                "P4", f"from {since:.1f} to {at:.1f} s, with no fault, (epoch, current): {said}"
            )
    v.remarks["P4"] = f"the longest disagreement after a heal was {worst:.1f} s"
    last = {(c.home, c.about["audit"]): c for c in model.calls if c.verb == "export"}
    for call in set(last.values()) - set(exports(model)):
        v.broken("P4", f"{call} never became current on a whole cluster: {call.errors[:150]}")


def memberships(model: Model, v: Verdicts) -> None:
    """H6: a current device lists those who had joined and none whose removal was confirmed."""
    races = {note["account"] for note in model.record.noted("race")}
    mending = [(loss["until"], loss["t"] + 30) for loss in model.losses]
    for call in model.calls:
        device = model.devices[call.home]
        if any(row.get("event") == "removed" or row.get("removed") is True for row in call.rows):
            if not v.holds("H6", device.asked_out < call.end):
                v.broken("H6", f"{call} says that it was removed, which no one asked for")
    for call in statuses(model):
        account, row = model.devices[call.home].account, call.last
        if not row["current"] or row["removed"] or not call.about.get("audit"):
            continue
        if any(begin < call.end and call.start < end for begin, end in mending):
            continue
        for name, other in model.devices.items():
            inside = other.joined < call.start and call.end < other.asked_out
            if (
                other.account == account
                and other.id
                and (inside or other.confirmed_out < call.start)
            ):
                for promise in ["H6", "H1"] if account in races else ["H6"]:
                    if not v.holds(promise, (other.id in row["members"]) == inside):
                        v.broken(promise, f"{call} {'lacks' if inside else 'still lists'} {name}")


def rosters(model: Model, v: Verdicts) -> None:
    for call in exports(model):
        listed = {row["chat"]: row for row in call.rows if "members" in row}
        account = model.devices[call.home].account
        for (chat, name), timeline in list(model.members.items()):
            inside = timeline.during(call.start, call.end)
            if inside is None or not model.is_member(account, chat, call.start, call.end):
                continue
            row = listed.get(chat, {"members": [], "left": True})
            seated = any(member.get("name") == name for member in row["members"])
            if not v.holds("G3", seated == inside and not row["left"]):
                v.broken("G3", f"{call} has {name} {'out of' if inside else 'in'} {chat[:12]}")


def settings(model: Model, v: Verdicts) -> None:
    for call in model.calls:
        if call.args[:2] != ["contact", "list"] or call.code:
            continue
        account = model.devices[call.home].account
        standings = {row["name"]: row["standing"] for row in call.rows}
        for word, timelines in (("contact", model.contacts), ("blocked", model.blocks)):
            for (owner, name), timeline in list(timelines.items()):
                wanted = timeline.during(call.start, call.end) if owner == account else None
                if wanted is not None and not v.holds(
                    "A4", (standings.get(name) == word) == wanted
                ):
                    v.broken("A4", f"{call} has {name} as {standings.get(name, 'a stranger')}")
    first: dict[tuple[str, str, frozenset[str]], tuple[Call, Line]] = {}
    for call in exports(model):
        ids: dict[str, set[str]] = defaultdict(set)
        for row in filter(is_message, call.rows):
            ids[row["chat"]].add(row["id"] + row.get("event", ""))
        for row in (row for row in call.rows if "unread" in row):
            key = (model.devices[call.home].account, row["chat"], frozenset(ids[row["chat"]]))
            other, theirs = first.setdefault(key, (call, row))
            if other is not call and not v.holds("A4", row["unread"] == theirs["unread"]):
                counts = f"{row['unread']} and {theirs['unread']} unread in {row['chat'][:12]}"
                v.broken("A4", f"{call} and {other} hold the same messages, and count {counts}")
    numbers: dict[frozenset[str], Call] = {}
    for call in (call for call in model.calls if "safety_number" in call.last):
        pair = frozenset((model.devices[call.home].account, call.about["name"]))
        other = numbers.setdefault(pair, call)
        if not v.holds("A6", call.last["safety_number"] == other.last["safety_number"]):
            v.broken("A6", f"{call} and {other} give different numbers")


def plain_sends(model: Model, begin: float, end: float) -> list[Send]:
    """The texts of a period that nothing but the cluster could rightly refuse."""
    found = []
    for send in model.sends.values():
        attempt, device = send.attempts[0], model.devices[send.home]
        if send.verb == "send" and begin < send.begin < end and attempt.answer:
            member = model.is_member(send.account, send.chat, send.begin - 5, attempt.end)
            limited = "limit" in attempt.answer.get("reason", "") or "too_bad" in attempt.call.about
            if member and not limited and attempt.end < device.asked_out:
                found.append(send)
    return found


def service(model: Model, v: Verdicts) -> None:
    for fault in model.faults:
        name, out = fault["name"], fault.get("out")
        if not v.holds("O2", fault["whole"]):
            v.broken("O2", f"90 s after {name} ended at {fault['heal']:.1f} s, it was not whole")
        if out and out["down"] <= model.run["replicas"] // 2:
            promise = "O3" if name == "majority_returns" else "O1"
            sends = plain_sends(model, out["begin"] + 2, out["end"] - 3)
            saved = [send for send in sends if send.saved < out["end"]]
            # The machine may be busy, so only a fault that stops most sends counts.
            if len(sends) >= 10 and not v.holds(promise, len(saved) > len(sends) / 2):
                v.broken(promise, f"{len(saved)} of {len(sends)} sends were saved during {name}")
        if rolling := {"rolling_restart": "O4", "rolling_upgrade": "U2"}.get(name):
            for send in plain_sends(model, fault["begin"], fault["heal"]):
                if send.attempts[0].call.about["timeout"] >= 10:
                    if not v.holds(rolling, send.attempts[0].status == "saved"):
                        v.broken(rolling, f"{send}: {send.attempts[0].answer.get('reason', '')}")
        if name == "overload" and (sends := plain_sends(model, fault["heal"], fault["heal"] + 30)):
            if not v.holds("L2", any(send.saved < NEVER for send in sends)):
                v.broken("L2", "no send was saved in the 30 s after the overload")
    for note in model.record.noted("node_exited"):
        v.broken("O2", f"{note['node']} had ended by {note['t']:.1f} s: {note['words']}")
    for note in model.record.noted("finished"):
        if note["exited"]:
            v.broken("O2", f"{note['exited']} had exited at the end")
    for note in model.record.noted("cluster_status"):
        if not v.holds("O5", note["code"] != 0):
            v.broken("O5", f"status exited 0 at {note['t']:.1f} s with {note['dead']} nodes dead")
    for note in model.record.noted("searched"):
        promise = "S1" if note["node"] == "nodes" else "S2"
        if not v.holds(promise, not note["hits"]):
            v.broken(promise, f"plain text in {note['hits'][:3]}")


def dead_front(model: Model, v: Verdicts) -> None:
    notes = model.record.noted("front_killed"), model.record.noted("front_starting")
    for killed, starting in zip(*notes, strict=False):
        for send in model.sends.values():
            is_cut_off = (
                model.devices[send.home].fronted and killed["t"] < send.begin < starting["t"]
            )
            if is_cut_off and not v.holds("R2", send.saved > starting["t"]):
                v.broken("R2", f"{send} was saved while its device's front was dead")


def steps(model: Model, v: Verdicts) -> None:
    """Each scripted step names its promise, but for those of a following backup."""
    for step in model.record.noted("expected"):
        promise = step["promise"].split(":")[0] if ":" in step["promise"] else "O2"
        if not v.holds(promise, step["got"] == step["want"]):
            v.broken(promise, f"{step['promise']}: got {step['got'][:300]}, not {step['want']}")


CHECKS = [dead_front, steps, same_keys, agreement, memberships, rosters, settings, service]
