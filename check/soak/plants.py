"""Shows that the judge can fail: plants one fault for each promise in a copy of a record.

Each function changes the copy as a faulty product would have, at the first place that fits, or
raises StopIteration if there is none. The judge must then give evidence that is new.
"""

from __future__ import annotations

import dataclasses
import itertools
import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

from check.record import Line
from check.soak import judge
from check.soak.judge.calls import NEVER, Call, Record
from check.soak.judge.history import FRESH, exports
from check.soak.judge.model import Model, Send, Sighting, claims_current, is_message
from check.soak.judge.state import plain_sends
from check.soak.judge.streams import Life, due, lives, moments
from check.soak.judge.takeovers import watch_of
from check.soak.judge.verdicts import TITLES, Verdicts


class Forgery:
    """A copy of a record that can be changed, beside the model of the true one."""

    def __init__(self, model: Model) -> None:
        self.model, self.notes = model, [dict(note) for note in model.record.notes]
        self.calls = {call.n: call for call in model.calls}

    def change(self, call: Call, **fields: object) -> None:
        self.calls[call.n] = dataclasses.replace(self.calls[call.n], **fields)  # type: ignore[arg-type]

    def rewrite(self, call: Call, row: Line, **fields: object) -> None:
        outputs = self.calls[call.n].outputs
        self.change(
            call, outputs=[(at, old | fields if old is row else old) for at, old in outputs]
        )

    def drop(self, calls: list[Call], send: Send) -> None:
        for call in calls:
            outputs = self.calls[call.n].outputs
            self.change(call, outputs=[item for item in outputs if item[1].get("id") != send.id])

    def add(self, call: Call, row: Line) -> None:
        self.change(call, outputs=[*self.calls[call.n].outputs, (call.end, row)])

    def note(self, what: str, **fields: object) -> Line:
        return next(n for n in self.notes if n["what"] == what and n.items() >= fields.items())

    def call(self, verb: str, test: Callable[[Call], object] = bool) -> Call:
        return next(call for call in self.model.calls if call.verb == verb and test(call))

    def send(self, test: Callable[[Send], object]) -> Send:
        return next(send for send in self.model.sends.values() if send.is_text and test(send))

    def seen(self, verb: str, test: Callable[[Sighting], object]) -> Sighting:
        sightings = (s for s in self.model.all_sightings() if s.call.verb == verb)
        return next(s for s in sightings if "text" in s.row and test(s))

    def row(self, send: Send) -> Line:
        """The line that a device would print for a message."""
        device, chat = self.model.devices[send.home].id, send.chat
        row = {"id": send.id, "chat": chat, "from": send.account, "device": device}
        return row | {"text": send.text, "seq": send.seq or 999_999_999}

    def answer(self, send: Send, **fields: object) -> None:
        self.rewrite(send.attempts[-1].call, send.attempts[-1].answer, **fields)

    def lives(self, replay: bool) -> Iterator[Life]:
        for home, device in self.model.devices.items():
            if not replay or device.role == "bot":
                yield from lives(self.model, home, replay)


Plant = Callable[[Forgery], None]
PLANTS: dict[str, Plant] = {}


def plant(*promises: str) -> Callable[[Plant], Plant]:
    def register(function: Plant) -> Plant:
        PLANTS.update(dict.fromkeys(promises, function))
        return function

    return register


@plant("P1", "B1")
def an_early_message_is_in_no_export(f: Forgery) -> None:
    f.drop(exports(f.model), f.model.owed("ada")[0])


@plant("P2")
def a_refused_send_is_shown(f: Forgery) -> None:
    f.add(f.call("sync"), f.row(f.send(lambda send: send.refused)))


@plant("P3")
def one_device_has_another_key(f: Forgery) -> None:
    told = [call for call in f.model.calls if call.verb == "status" and call.last.get("key_check")]
    call = next(
        b for a in told for b in told if a.last["root"] == b.last["root"] and a.home < b.home
    )
    f.rewrite(call, call.last, key_check="00")


def owed_shows(f: Forgery, replay: bool) -> Iterator[tuple[Life, Call, Send]]:
    """Shows that were due, on homes whose readers were never killed."""
    for life in f.lives(replay):
        if replay or not any(call.signal == 9 for call in life.calls):
            owed, account = set(due(f.model, life)), f.model.devices[life.home].account
            for call in life.calls:
                for send in (s.send for s in f.model.sightings[call.n] if s.send in owed):
                    if f.model.unblocked(account, send.account, -NEVER, NEVER):
                        yield life, call, send


@plant("P4")
def a_watch_never_shows_a_message(f: Forgery) -> None:
    for life, call, send in owed_shows(f, False):
        until = min(call.signalled, call.end, f.model.devices[life.home].asked_out)
        settled = f.model.devices[send.home].asked_out == NEVER
        if settled and f.model.after_calm(max(send.saved, call.start), 30) < until:
            return f.drop([call], send)
    raise StopIteration


def an_export_lacks_a_message(how: tuple[str, ...], orphan: bool = False) -> Plant:
    def lack(f: Forgery) -> None:
        call = next(call for call in exports(f.model) if call.about["audit"] in how)
        owed = f.model.owed(f.model.devices[call.home].account)
        owed = [send for send in owed if send.chat in ("@ada+bo", *(c for c, _ in f.model.members))]
        gone = (s for s in owed if not orphan or f.model.devices[s.home].confirmed_out < call.start)
        f.drop([call], next(gone))

    return lack


PLANTS["P5"] = an_export_lacks_a_message(("kept",))
PLANTS["P10"] = an_export_lacks_a_message(("recovered",))
PLANTS["P11"] = an_export_lacks_a_message(FRESH, orphan=True)
PLANTS["C10"] = an_export_lacks_a_message(("rebuilt",))


def thief_sync(f: Forgery, between: float | None = None) -> Call:
    """A removed device's sync. `between` is a time after its removal and before that sync."""
    out = {home: device.confirmed_out for home, device in f.model.devices.items()}
    return f.call(
        "sync", lambda call: out[call.home] < (between or call.start - 5) < call.start - 4
    )


@plant("P6")
def a_removed_device_shows_a_later_message(f: Forgery) -> None:
    call = thief_sync(f)
    f.add(call, f.row(f.send(lambda send: call.start < send.begin < send.saved < NEVER)))


@plant("B3")
def a_removed_device_reads_after_a_restore(f: Forgery) -> None:
    until = f.note("loss", restore=True)["until"]
    f.add(thief_sync(f, until), f.row(f.send(lambda send: until < send.begin < send.saved < NEVER)))


@plant("C11")
def a_removed_device_syncs_happily(f: Forgery) -> None:
    f.change(thief_sync(f), code=0, outputs=[])


@plant("P7")
def a_removed_devices_send_is_saved(f: Forgery) -> None:
    late = f.send(lambda s: s.refused and s.begin > f.model.devices[s.home].confirmed_out)
    f.answer(late, status="saved")


@plant("P8")
def two_messages_of_one_stream_change_places(f: Forgery) -> None:
    for call in (
        call for call in f.model.calls if call.verb == "watch" and "after" not in call.about
    ):
        seen = f.model.sightings[call.n]
        for a, b in itertools.pairwise(seen):
            if a.send.attempts[0].call is b.send.attempts[0].call:
                swap = {id(a.row): b.row, id(b.row): a.row}
                return f.change(call, outputs=[(at, swap.get(id(r), r)) for at, r in call.outputs])
    raise StopIteration


@plant("P9")
def another_sender_is_held_too(f: Forgery) -> None:
    seen = f.seen("sync", lambda s: s.call.about.get("whole") and s.send.account.startswith("cy"))
    f.drop([seen.call], seen.send)
    f.drop([seen.call], f.send(lambda s: s.chat == seen.send.chat and s.home != seen.send.home))


@plant("P12")
def a_history_has_a_hole(f: Forgery) -> None:
    def fits(seen: Sighting) -> bool:
        device, call = f.model.devices[seen.call.home], seen.call
        sure = f.model.entitled(device.account, seen.send) and not seen.send.lossy
        sure = sure and f.model.unblocked(device.account, seen.send.account, call.start, call.end)
        early = seen.send.saved < call.start and call.end < device.asked_out
        later = seen.send.begin > f.model.sightings[call.n][0].send.saved
        return bool(sure and early and later and claims_current(call))

    seen = f.seen("history", fits)
    f.drop([seen.call], seen.send)


@plant("H1", "H6")
def a_linked_device_is_not_a_member(f: Forgery) -> None:
    raced = {note["account"] for note in f.notes if note["what"] == "race"}
    for call in f.model.calls:
        if call.verb == "status" and "audit" in call.about:
            if not raced or call.last.get("name") in raced:
                f.rewrite(call, call.last, members=call.last["members"][1:])


def a_stream_skips_a_message(replay: bool, after_signal: bool = False) -> Plant:
    def skip(f: Forgery) -> None:
        for life, call, send in owed_shows(f, replay):
            before = life.calls[: life.calls.index(call)]
            current = any(at < f.model.devices[life.home].asked_out for at in moments(call))
            if (
                current
                and send.saved < call.start
                and (not after_signal or (before and before[-1].signal))
            ):
                return f.drop([call], send)
        raise StopIteration

    return skip


PLANTS["C1"] = a_stream_skips_a_message(False)
PLANTS["C9"] = a_stream_skips_a_message(False, after_signal=True)
PLANTS["W1"] = a_stream_skips_a_message(True)


@plant("C2")
def a_send_stays_unsettled(f: Forgery) -> None:
    f.add(f.call("unsettled"), {"id": "00", "status": "unconfirmed"})


@plant("C3")
def a_refusal_exits_0(f: Forgery) -> None:
    f.change(f.call("send", lambda call: call.code == 3 and call.rows and not call.signal), code=0)


@plant("C4")
def a_command_panics(f: Forgery) -> None:
    f.change(f.call("sync"), code=101, errors="thread 'main' panicked")


@plant("C5")
def a_text_is_changed(f: Forgery) -> None:
    seen = f.seen("watch", lambda seen: "🏮" in seen.row["text"])
    f.rewrite(seen.call, seen.row, text=seen.row["text"].replace("🏮", "?"))


@plant("C6")
def one_device_has_another_seq(f: Forgery) -> None:
    seen = f.seen("export", bool)
    f.rewrite(seen.call, seen.row, seq=seen.row["seq"] - 1)


@plant("C7")
def a_new_device_shows_history_as_news(f: Forgery) -> None:
    call = f.call("sync", lambda call: call.about.get("audit") == "linked")
    f.add(call, f.row(f.model.owed(f.model.devices[call.home].account)[0]))


@plant("C8")
def a_stream_dies_with_the_owner(f: Forgery) -> None:
    for killed in (call for call in f.model.calls if call.signal == 9):
        for call in f.model.calls_of[killed.home]:
            kept = f.model.devices[call.home].asked_out == NEVER and not call.signal
            if kept and call.inputs and call.start < killed.signalled < call.end:
                return f.change(call, outputs=call.outputs[:-1], code=1)
    raise StopIteration


@plant("C14")
def a_search_finds_nothing(f: Forgery) -> None:
    for call in (call for call in f.model.calls if call.verb == "search"):
        f.change(call, outputs=[])


@plant("W2")
def a_good_position_is_reset(f: Forgery) -> None:
    life = next(life for life in f.lives(True) if sum(bool(c.rows[1:]) for c in life.calls) > 1)
    f.add(life.calls[-1], {"event": "reset"})


@plant("W3")
def a_repeat_is_saved_anew(f: Forgery) -> None:
    twice = f.send(lambda s: s.attempts[1:] and not s.lossy and s.told_saved <= s.attempts[0].end)
    f.answer(twice, id="00", status="saved")


@plant("W4")
def a_text_is_answered_with_anothers_id(f: Forgery) -> None:
    keyed = [s for s in f.model.sends.values() if s.key and s.attempts[-1].status == "saved"]
    f.answer(next(send for send in keyed[1:] if not send.attempts[1:]), id=keyed[0].id)


@plant("W5")
def watches_say_online_without_their_messages(f: Forgery) -> None:
    for call in (call for call in f.model.calls if call.verb == "watch"):
        f.change(call, outputs=[item for item in call.outputs if not is_message(item[1])])


@plant("G1")
def an_outsider_reads_a_group(f: Forgery) -> None:
    call = f.call("sync")
    account = f.model.devices[call.home].account
    outside = f.send(lambda s: s.chat[0] != "@" and s.seq and f.model.entitled(account, s) is False)
    f.add(call, f.row(outside))


@plant("G2")
def a_crossing_message_reaches_one_device(f: Forgery) -> None:
    def crossing(seen: Sighting) -> bool:
        account = f.model.devices[seen.call.home].account
        return not seen.send.lossy and f.model.entitled(account, seen.send) is None

    seen = f.seen("export", crossing)
    f.drop([seen.call], seen.send)


@plant("G3")
def a_roster_lacks_a_member(f: Forgery) -> None:
    call = exports(f.model)[0]
    row = next(row for row in call.rows if row.get("group") and not row["left"])
    f.rewrite(call, row, members=row["members"][1:])


@plant("A1")
def an_edit_is_lost(f: Forgery) -> None:
    seen = f.seen("export", lambda seen: seen.row.get("edited") and seen.send.chat[0] == "@")
    f.rewrite(seen.call, seen.row, text=seen.send.text)


@plant("A2")
def an_account_reacts_twice(f: Forgery) -> None:
    seen = f.seen("export", lambda seen: seen.row.get("reactions"))
    f.rewrite(seen.call, seen.row, reactions=seen.row["reactions"] * 2)


@plant("A3")
def a_blocked_account_is_shown(f: Forgery) -> None:
    for call in (c for c in f.model.calls if c.verb == "history" and claims_current(c)):
        device = f.model.devices[call.home]
        for (blocker, foe), timeline in list(f.model.blocks.items()):
            if blocker == device.account and timeline.during(call.start, call.end):
                if call.end < device.asked_out:
                    return f.add(
                        call, f.row(next(s for s in f.model.owed(foe) if s.account == foe))
                    )
    raise StopIteration


@plant("A4")
def a_read_mark_differs(f: Forgery) -> None:
    call = exports(f.model)[0]
    for row in (row for row in call.rows if "unread" in row):
        f.rewrite(call, row, unread=row["unread"] + 1)


@plant("A6")
def a_safety_number_changes(f: Forgery) -> None:
    call = f.call("safety", lambda call: "safety_number" in call.last)
    f.rewrite(call, call.last, safety_number="0")


@plant("B4")
def a_message_after_a_restore_has_a_low_seq(f: Forgery) -> None:
    until = f.note("loss", restore=True)["until"]
    send = f.send(lambda send: send.begin > until and send.seq)
    for seen in (seen for seen in f.model.all_sightings() if seen.send is send):
        f.rewrite(seen.call, seen.row, seq=7)


def a_fault_stops_all_sends(wanted: Callable[[Line], tuple[float, float] | None]) -> Plant:
    def stop(f: Forgery) -> None:
        spans = filter(None, map(wanted, f.model.faults))
        sends = next(sends for span in spans if len(sends := plain_sends(f.model, *span)) >= 10)
        ids = {send.id for send in sends}
        for call in f.model.calls:
            f.change(call, outputs=[item for item in call.outputs if item[1].get("id") not in ids])
        for call in {send.attempts[0].call for send in sends}:
            refuse = [
                (at, r | {"status": "refused"} if r["id"] in ids else r) for at, r in call.outputs
            ]
            f.change(call, outputs=refuse)

    return stop


def minority(fault: Line) -> tuple[float, float] | None:
    out = fault.get("out")
    fits = out and out["down"] == 1 and fault["name"] != "majority_returns"
    return (out["begin"] + 2, out["end"] - 3) if out and fits else None


@plant("O3")
def a_majority_that_came_back_stops_all_sends(f: Forgery) -> None:
    a_fault_stops_all_sends(minority)(f)
    for note in f.notes:
        if note["what"] == "fault" and minority(note):
            note["name"] = "majority_returns"


def span(name: str, begin: str, secs: int) -> Callable[[Line], tuple[float, float] | None]:
    return lambda fault: (fault[begin], fault["heal"] + secs) if fault["name"] == name else None


PLANTS["O1"] = a_fault_stops_all_sends(minority)
PLANTS["O4"] = a_fault_stops_all_sends(span("rolling_restart", "begin", 0))
PLANTS["L2"] = a_fault_stops_all_sends(span("overload", "heal", 30))
PLANTS["O2"] = lambda f: f.note("fault").update(whole=None)
PLANTS["O5"] = lambda f: f.note("cluster_status").update(code=0)
PLANTS["S1"] = lambda f: f.note("searched", node="nodes").update(hits=["n1/data/log"])
PLANTS["S2"] = lambda f: f.note("searched", node="homes").update(hits=["homes/ada.1/vault.db"])


@plant("O9")
def a_message_is_dated_tomorrow(f: Forgery) -> None:
    fault = f.note("fault", name="clock_jump")
    send = f.send(lambda send: fault["begin"] < send.begin < fault["heal"] and send.seq)
    for seen in (seen for seen in f.model.all_sightings() if seen.send is send):
        f.rewrite(seen.call, seen.row, at_ms=seen.row["at_ms"] + 86_400_000)


@plant("L1")
def a_line_over_the_limit_is_saved(f: Forgery) -> None:
    call = f.call("send", lambda c: "too_bad" in c.about and len(c.rows) == 4 and not c.signal)
    f.rewrite(call, call.rows[1], status="saved")


@plant("G4")
def a_change_without_the_right_is_done(f: Forgery) -> None:
    f.change(
        f.call("group", lambda call: call.about.get("forbidden") and call.args[1] == "add"), code=0
    )


@plant("G5")
def one_device_lists_other_admins(f: Forgery) -> None:
    listed = ((call, row) for call in exports(f.model) for row in call.rows)
    call, row = next((call, row) for call, row in listed if row.get("group") and not row["left"])
    f.rewrite(call, row, members=[it | {"admin": not it["admin"]} for it in row["members"]])


@plant("F1")
def a_download_has_other_bytes(f: Forgery) -> None:
    f.note("fetched", call=f.call("download", lambda call: call.code == 0).n).update(sha256="00")


@plant("F2")
def a_listed_file_is_lost(f: Forgery) -> None:
    f.change(f.call("download", lambda call: call.about["listed"]), code=1)


@plant("F3")
def an_outsider_fetches_a_file(f: Forgery) -> None:
    def is_outside(call: Call) -> bool:
        send = f.model.by_id.get(call.about["target"])
        return bool(send and f.model.entitled(f.model.devices[call.home].account, send) is False)

    f.change(f.call("download", is_outside), code=0)


@plant("A11")
def an_outsider_has_a_message(f: Forgery) -> None:
    asked = {call.home: call for call in f.model.calls if call.verb == "receipts" and call.last}
    seen = f.seen(
        "watch",
        lambda s: not s.send.lossy and s.call.home in asked and s.at < asked[s.call.home].start,
    )
    call = asked[seen.call.home]
    receipt = {"name": "outsider", "delivered": seen.row["seq"], "read": 0}
    f.rewrite(call, call.last, chat=seen.row["chat"], receipts=[receipt])


@plant("A12")
def an_outsider_is_typing(f: Forgery) -> None:
    call = f.call("receipts", lambda call: call.last)
    f.rewrite(call, call.last, typing=["outsider"])


@plant("A13")
def a_message_bears_anothers_display_name(f: Forgery) -> None:
    named = f.seen("export", lambda s: s.row.get("display_name"))
    other = f.seen("export", lambda s: s.send.account != named.send.account)
    f.rewrite(other.call, other.row, display_name=named.row["display_name"])


def save_at(f: Forgery, send: Send, at: float) -> None:
    call, answer = send.attempts[0].call, send.attempts[0].answer
    saved = at, answer | {"status": "saved"}
    f.change(call, outputs=[saved if row is answer else (t, row) for t, row in call.outputs])


@plant("B7")
def an_old_disk_saves_a_message(f: Forgery) -> None:
    fork = f.note("forked")
    sends = f.model.sends.values()
    lost = {s.chat for s in sends if fork["copied"] < s.begin and s.saved < fork["since"]}
    send = f.send(
        lambda s: s.chat in lost and fork["until"] < s.begin < fork["t"] and s.attempts[0].answer
    )
    save_at(f, send, send.begin)


@plant("R2")
def a_device_goes_round_its_dead_front(f: Forgery) -> None:
    killed = f.note("front_killed")["t"]
    send = f.send(lambda s: f.model.devices[s.home].fronted and s.begin > killed and s.id)
    save_at(f, send, send.begin)


@plant("R1")
def a_device_does_not_return_with_its_front(f: Forgery) -> None:
    f.note("expected", promise="R1: its devices return with it").update(got="3")


def a_step_fails(promise: str) -> Plant:
    return lambda f: f.note("expected", promise=promise).update(got="3")


PLANTS["K2"] = a_step_fails("K2: texts go on")
PLANTS["K3"] = a_step_fails("K3: one device of three sends")
PLANTS["K5"] = a_step_fails("K5: it verifies")


@plant("K1")
def a_removal_is_confirmed_without_the_ledger(f: Forgery) -> None:
    call = f.call("device", lambda call: call.about.get("no_ledger"))
    f.add(call, {"status": "confirmed"})


@plant("K4")
def a_sync_skips_what_is_out_of_reach(f: Forgery) -> None:
    f.change(f.call("sync", lambda c: c.about.get("no_history") and c.code), code=0, outputs=[])


@plant("O11")
def a_revoked_operator_is_obeyed(f: Forgery) -> None:
    since = f.note("revoked")["t"]
    next(n for n in f.notes if n["what"] == "order" and n["begin"] > since).update(code=0)


@plant("O12")
def an_order_is_logged_under_another_name(f: Forgery) -> None:
    audit = f.note("audit")
    audit["lines"] = [line | {"operator": "founder"} for line in audit["lines"]]


def a_push_waits_for_the_heal(promise: str) -> Plant:
    def delay(f: Forgery) -> None:
        due = f.note("due", promise=promise)
        call = watch_of(f.model, due["homes"][0])
        later = [(max(at, due["t"]) if at > due["begin"] else at, row) for at, row in call.outputs]
        f.change(call, outputs=later)

    return delay


PLANTS["R5"] = a_push_waits_for_the_heal("R5")
PLANTS["R6"] = a_push_waits_for_the_heal("R6")


@plant("W6")
def an_idle_watch_stays_online(f: Forgery) -> None:
    call = watch_of(f.model, f.note("silent")["homes"][0])
    f.change(call, outputs=[item for item in call.outputs if item[1].get("event") != "offline"])


@plant("U1")
def an_upgrade_loses_a_message(f: Forgery) -> None:
    f.note("upgraded")
    an_early_message_is_in_no_export(f)


PLANTS["U2"] = a_fault_stops_all_sends(span("rolling_upgrade", "begin", 0))

TRUTH: list[tuple[Model, Verdicts]] = []  # Forked workers inherit it.


def try_plant(promise: str) -> tuple[bool | None, str]:
    model, before = TRUTH[0]
    forgery = Forgery(model)
    try:
        PLANTS[promise](forgery)
    except StopIteration:
        return None, "the record has no place for it"
    after = judge.judge(Model(Record(list(forgery.calls.values()), forgery.notes)))
    known = set(before.evidence.get(promise, []))
    fresh = [text for text in after.evidence.get(promise, []) if text not in known]
    if known and not fresh:
        return None, "the true record already breaks it there"
    return bool(fresh), fresh[0][:150] if fresh else ""


def prove(model: Model, verdicts: Verdicts, named: list[str]) -> list[str]:
    """Gives the promises whose planted fault went unnoticed, or that were named and got none."""
    TRUTH[:], missed, promises = [(model, verdicts)], [], named or list(TITLES)
    with ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as pool:
        for promise, (caught, text) in zip(promises, pool.map(try_plant, promises), strict=True):
            outcome = {True: "caught", False: "MISSED", None: "not planted"}[caught]
            print(f"plant {promise:4} {outcome:12} {text}", flush=True)
            missed += [promise] if caught is False or (named and not caught) else []
    return missed
