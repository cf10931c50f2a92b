"""Judges what senders were told, and each line that any device printed, one at a time."""

from __future__ import annotations

from collections import defaultdict

from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import SENDING, Model, Send, Sighting, answers, is_message
from check.soak.judge.verdicts import Verdicts

LATE = 30  # seconds past a command's own timeout, after which it counts as hung


def outages(model: Model, v: Verdicts) -> None:
    """P2 and C1: while no shard has a majority, nothing is called saved or current."""
    for fault in model.faults:
        out = fault.get("out")
        if not out or out["up"] > model.run["replicas"] // 2:
            continue
        for send in model.sends.values():
            if out["begin"] < send.begin < out["end"]:
                if not v.holds("P2", send.saved > out["end"]):
                    v.broken("P2", f"{send} was saved during {fault['name']}")
        for call in model.calls:
            if call.verb == "sync" and out["begin"] < call.start and call.end < out["end"]:
                owner = any(
                    other.start < call.start < other.end for other in model.calls_of[call.home]
                )
                if not owner and not v.holds("C1", call.code != 0):
                    v.broken("C1", f"{call} exited 0 during {fault['name']}")


def forks(model: Model, v: Verdicts) -> None:
    """B7: a conversation saves nothing on disks that lack a message which the follower has."""
    for fork in model.record.noted("forked"):
        sends = model.sends.values()
        forked = {s.chat for s in sends if fork["copied"] < s.begin and s.saved < fork["since"]}
        for send in sends:
            is_stopped = send.chat in forked and fork["until"] < send.begin < fork["t"]
            if is_stopped and not v.holds("B7", send.saved > fork["t"]):
                v.broken("B7", f"{send} was saved on disks that had been put back")


def refusals(model: Model, v: Verdicts) -> None:
    seen = {sighting.send: sighting for sighting in model.all_sightings()}
    for send in model.sends.values():
        if send.refused and not v.holds("P2", send not in seen):
            v.broken("P2", f"{send} appeared in {seen[send].call}")


def keys(model: Model, v: Verdicts) -> None:
    for send in model.sends.values():
        saved = [attempt for attempt in send.attempts if attempt.status == "saved"]
        if send.key and saved and not v.holds("W4", not send.displaced):
            v.broken("W4", f"{send} was answered with the id of {model.by_id[send.id].name}")
        ids = {attempt.answer["id"] for attempt in saved}
        if len(saved) > 1 and not send.lossy and not v.holds("W3", len(ids) == 1):
            v.broken("W3", f"{send} was saved under the ids {sorted(ids)}")


def settling(model: Model, v: Verdicts) -> None:
    rewound = {note["home"] for note in model.record.noted("rewound")}
    audited = {call.home for call in model.calls if call.verb == "unsettled" and call.code == 0}
    for call in model.calls:
        if call.verb == "unsettled" and call.code == 0 and not v.holds("C2", not call.rows):
            v.broken("C2", f"{call} still lists {call.last} on a whole cluster")
    for send in model.sends.values():
        if send.home not in audited - rewound or len(send.attempts) > 1 or send.displaced:
            continue
        if send.attempts[0].status == "unconfirmed" and not v.holds("C2", send.settled):
            first = send.attempts[0]
            late = f"{first.end - first.begin - first.call.about['timeout']:.1f} s past its timeout"
            fate = "was saved" if send.saved < NEVER else "never appeared"
            v.broken("C2", f"{send}, answered {late}, {fate} and was never reported as settled")


def exit_codes(model: Model, v: Verdicts) -> None:
    codes = {"confirmed": 0, "done": 0, "removing": 4, "pending": 5}
    for call in model.calls:
        statuses = [row["status"] for _, row in answers(call)]
        if call.signal or call.code in (None, 1) or not statuses:
            continue
        expected = codes.get(statuses[-1], call.code)
        if call.verb in SENDING:
            expected = 4 if "unconfirmed" in statuses else 3 if "refused" in statuses else 0
            if "--lines" in call.args and len(statuses) != len(call.inputs):
                v.broken("C3", f"{call} gave {len(statuses)} answers to {len(call.inputs)} lines")
        if not v.holds("C3", call.code == expected):
            v.broken("C3", f"{call} answered {set(statuses)} and exited {call.code}")


def crashes(model: Model, v: Verdicts) -> None:
    junk = {note["call"]: note["why"] for note in model.record.noted("junk")}
    for call in model.calls:
        ended_well = call.code in (None, 0, 1, 3, 4, 5) or call.code == -call.signal
        if not v.holds("C4", ended_well and "panicked" not in call.errors and call.n not in junk):
            v.broken("C4", f"{call} exited {call.code}: {call.errors[:200]} {junk.get(call.n, '')}")
        elif call.code is None and call.end < NEVER:
            took = f"had not ended after {call.end - call.start:.0f} s"
            v.broken("C4", f"{call}, with a timeout of {call.about['timeout']} s, {took}")
        elif call.verb == "watch" and not call.signal and call.code not in (None, 3):
            v.broken("C4", f"{call} ended by itself with {call.code}: {call.errors[:200]}")
    for send in model.sends.values():
        attempt = send.attempts[0]
        if (
            len(attempt.call.inputs) < 200
            and attempt.end < NEVER
            and not v.holds(
                "C4", attempt.end < attempt.begin + attempt.call.about["timeout"] + LATE
            )
        ):
            v.broken("C4", f"{send} had a timeout of {attempt.call.about['timeout']} s")


def owners(model: Model, v: Verdicts) -> None:
    """C8: a stream of sends that outlives a killed process on its home still answers every line."""
    for home, calls in model.calls_of.items():
        kills = [call.signalled for call in calls if call.signal == 9]
        for call in calls if model.devices[home].asked_out == NEVER else ():
            if call.inputs and not call.signal and any(call.start < at < call.end for at in kills):
                if not v.holds("C8", len(answers(call)) == len(call.inputs)):
                    v.broken("C8", f"{call} exited {call.code}: {call.errors[:200]}")


def sizes(model: Model, v: Verdicts) -> None:
    for call in model.calls:
        if "too_bad" not in call.about or call.signal or call.code == 1:
            continue
        rows = [row for _, row in answers(call)]
        refused = [n for n, row in enumerate(rows) if row["status"] == "refused"]
        # The first line is long and the last is short, so a refusal of the first alone is for size.
        too_strict = len(rows) == 4 and "65536" in rows[0].get("reason", "")
        if not v.holds("L1", set(call.about["too_bad"]) <= set(refused) and not too_strict):
            v.broken("L1", f"{call} answered {[row['status'] for row in rows]}")


def thieves(model: Model, v: Verdicts) -> None:
    seen = {sighting.send for sighting in model.all_sightings()}
    for send in model.sends.values():
        out = model.devices[send.home].confirmed_out
        if send.begin > out and not v.holds("P7", send.saved == NEVER and send not in seen):
            undone(model, v, "P7", out, send, f"{send} came after its removal at {out:.2f} s")
        if (
            model.is_member(send.account, send.chat, send.begin, min(send.saved, send.closed))
            is False
        ) and not v.holds("G1", send.saved == NEVER):
            v.broken("G1", f"{send} was saved although its account had gone")
    for home, device in model.devices.items():
        for call in model.calls_of[home]:
            if call.end < device.confirmed_out or call.verb not in ("sync", "watch", "history"):
                continue
            late = [s.send for s in model.sightings[call.n] if s.send.begin > device.confirmed_out]
            if not v.holds("P6", not late):
                text = f"{call}, removed at {device.confirmed_out:.2f} s, printed {late[0]}"
                undone(model, v, "P6", device.confirmed_out, late[0], text)
            if call.verb == "sync" and call.start > device.confirmed_out + 5:
                if not v.holds("C11", call.code != 0):
                    v.broken("C11", f"{call} exited 0; removed at {device.confirmed_out:.2f} s")
    for loss in model.losses:
        for device in model.devices.values():
            if loss["restore"] and device.confirmed_out < loss["until"]:
                v.holds("B3", True)


def undone(model: Model, v: Verdicts, promise: str, out: float, send: Send, text: str) -> None:
    v.broken(promise, text + model.faults_during(send.begin, send.begin))
    if any(loss["restore"] and out < loss["until"] < send.saved for loss in model.losses):
        v.broken("B3", text)


def lines(model: Model, v: Verdicts) -> None:
    """Every printed message is one that was sent, to a conversation that its reader was in."""
    for call, row in model.strangers:
        v.broken("C5", f"{call} printed a message that no one sent: {str(row)[:200]}")
    edits: dict[str, set[str]] = defaultdict(set)
    for send in model.sends.values():
        if send.verb == "edit":
            edits[send.target].add(send.text)
    chats: dict[str, str] = {}
    places: dict[tuple[str, int], Send] = {}
    ids: dict[Send, str] = {}
    checked: set[tuple[Send, str]] = set()
    for seen in model.all_sightings():
        send, row, reader = seen.send, seen.row, model.devices[seen.call.home].account
        if (send, reader) not in checked:
            checked.add((send, reader))
            first_sight(model, v, seen, reader)
        if not is_message(row):
            continue
        chat = chats.setdefault(send.chat, row["chat"]) if send.chat[0] == "@" else send.chat
        text = row.get("text", send.text)
        author = (row["from"], row["device"]) == (send.account, model.devices[send.home].id)
        right_text = text == send.text or text in edits[row["id"]]
        if not v.holds("C5", author and right_text and row["chat"] == chat):
            v.broken("C5", f"{seen.call} printed {send} as {str(row)[:300]}")
        if ids.setdefault(send, send.id or row["id"]) != row["id"]:
            v.broken("W3" if send.key else "P8", f"{send} was saved again as {row['id']}")
        if send.key and send.lossy:  # A repeat after a restore saves it anew.
            continue
        rival = places.setdefault((send.chat, row["seq"]), send)
        if not v.holds("C6", row["seq"] == send.seq and rival is send):
            other = f"{send.seq} elsewhere" if rival is send else f"so has {rival}"
            v.broken("C6", f"{send} has seq {row['seq']} in {seen.call}, and {other}")


def first_sight(model: Model, v: Verdicts, seen: Sighting, reader: str) -> None:
    send = seen.send
    if not v.holds("G1", model.entitled(reader, send) is not False):
        spans = model.members[send.chat, reader].spans
        gone = max((since for since, _, _ in spans if since <= send.begin), default=-NEVER)
        text = f"{seen.call} printed {send}, though {reader} was out since {gone:.2f} s"
        undone(model, v, "G1", gone if gone > 0 else NEVER, send, text)
    if "at_ms" in seen.row and "clock_jump" in model.faults_during(send.begin, send.begin):
        dated = seen.row["at_ms"] / 1000
        if not v.holds("O9", send.begin - 60 < dated < send.saved + 60):
            v.broken("O9", f"{send} is dated {dated - send.begin:+.0f} s")


def unexplained(model: Model) -> list[Call]:
    """Calls that ended in an error. They break no promise, but deserve a look."""
    return [call for call in model.calls if call.code == 1 and not call.signal]


CHECKS = [outages, forks, refusals, keys, settling, exit_codes, crashes, owners, sizes]
CHECKS += [thieves, lines]
