"""Each planted fault is caught by the judgement meant for it, and each allowed edge is not."""

import tempfile
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from check.judge import JUDGEMENTS
from check.judge.story import Story
from check.judge.timing import recoveries
from check.record import (
    Answered,
    Barred,
    Condition,
    Confirmed,
    Enrolled,
    Event,
    Expected,
    Followed,
    Mark,
    Misplaced,
    Printed,
    Probed,
    Ran,
    Read,
    Recorder,
    Restarted,
    Restored,
    Searched,
    Sent,
    Staged,
    Stopped,
    Surveyed,
    Task,
    load,
)
from check.tests.sample import Sample

Step = Callable[[Sample], None]


def add(*events: Event) -> Step:
    return lambda sample: sample.events.extend(events)


def send(status: str, home: str = "ann.0", chat: str = "y", took_s: float = 0.1) -> Step:
    return lambda sample: sample.send(50, home, chat, "new", status, took_s)


def show(t: float, home: str, text: str, **changes: object) -> Step:
    return lambda sample: sample.show(t, home, text, **changes)


def unshow(text: str) -> Step:
    return lambda sample: sample.unshow(text)


def history(home: str, *texts: str) -> Step:
    return lambda sample: sample.rewrite(home, "x", *texts)


def settle(status: str) -> Step:
    return add(Printed(60, "ann.0", {"event": "settled", "id": "new", "status": status}))


def ran(home: str, code: int | None, *args: str) -> Step:
    return add(Ran(41, 40, home, list(args), code, [], ""))


def status_from(owner: str, current: bool = True, t: float = 41) -> Step:
    return add(Ran(t, t - 1, "ann.0", ["status"], 0, [{"current": current}], "", owner))


def ready_from(owner: str, t: float) -> Step:
    return add(Printed(t, "ann.0", {"event": "ready"}, owner))


def unconfirmed_key(owner: str) -> Step:
    line = {"id": "new", "status": "unconfirmed"}
    command = Ran(51, 50, "ann.0", ["send", "y", "new", "--key", "new"], 4, [line], "", owner)
    return add(Sent(50, "ann.0", "y", "new", 2), command, Answered(51, "new", line, keyed=True))


REFUSAL = {"id": "new", "status": "refused", "code": "unavailable"}
OUTAGE = add(Mark(45, "majority-dead", "outage"), Mark(55, "healed"))
SILENCE = add(Mark(45, "no-majority"), Mark(55, "healed"))
KILL = add(Staged(9, "bob.0", "killed"), Staged(9.5, "bob.0", "awake"))
REBUILT = add(Staged(25, "bob.0", "rebuilt"))
RESTORE = add(Restored(40, backup_t=10.5))
FRESH_READER = Enrolled(0, "ann.2", "ann", "ann.2"), Read(900, "ann.2", "z", [], True)
WOKE = add(Staged(49, "ann.0", "awake"), *FRESH_READER)
RESTART = add(Mark(40, "fault"), Mark(41, "healed"), Mark(45, "restarting"))


def witness(sample: Sample) -> None:
    """Bob's send is saved while `send`'s is under way."""
    sample.send(50.5, "bob.0", "y", "other", "saved")
    for home in ("ann.0", "bob.0", "bob.1"):
        sample.rewrite(home, "y", "three", "other")


def survey(code: int, dead: list[str], *replicas: int) -> Step:
    held = {f"n{n}": count for n, count in enumerate(replicas)}
    return add(Surveyed(9, 8, dead, code, held, 6, []))


def probe(condition: Condition, *codes: int) -> Step:
    return add(Probed(9, "n0", condition, *codes))


def twins(took_s: float, *ended: tuple[int, str]) -> Step:
    return add(Misplaced(9 + took_s, 9, "a twin", 1, list(ended), "twice"))


def refuse(home: str, code: str, reason: str = "") -> Step:
    line = {"id": "new", "status": "refused", "code": code, "reason": reason}
    return add(Sent(50, home, "y", "new", 10), Answered(51, "new", line))


def backup(t: float, state: str, age_ms: int) -> Step:
    code = 4 if state == "stopped" else 0
    return add(Surveyed(t, t, [], code, {"n0": 6}, 6, [], {"state": state, "age_ms": age_ms}))


def event(t: float, name: str, chat: str = "y") -> Step:
    return add(Printed(t, "bob.0", {"event": name, "chat": chat}))


def glance(*texts: str) -> Step:
    return lambda sample: sample.events.append(
        Read(16, "bob.0", "x", [sample.lines[text] for text in texts], False, current_at=15)
    )


def pending(home: str, target: str, barred: bool = True) -> Step:
    return add(Ran(41, 40, home, ["device", "remove", target], 5, [{"barred": barred}], ""))


DEAD_BACKUP = add(Followed(2, "ready"), Followed(40, "dead"))
CURRENT = add(Ran(41, 40, "bob.0", ["status"], 0, [{"current": True}], ""))
ALL_RESTART = add(Restarted(45, 44))
LATE = unshow("three"), show(45, "bob.0", "three")
REWAKE = add(Staged(20, "bob.0", "asleep"), Staged(33, "bob.0", "awake"))
RECOVERED = add(Enrolled(0, "ann.2", "ann", "ann.2"), Ran(36, 35, "ann.2", ["recover"], 0, [], ""))

FAULTS: list[tuple[str, list[Step]]] = [
    ("nothing_lost", [history("bob.0", "one")]),
    ("nothing_lost", [send("saved")]),
    ("nothing_lost", [add(Staged(1, "bob.1", "awake"))]),
    ("nothing_lost", [send("unconfirmed"), settle("saved")]),
    ("nothing_lost", [send("unconfirmed"), show(51, "bob.0", "new")]),
    ("unconfirmed_ends", [send("unconfirmed"), settle("unconfirmed")]),
    ("refused_never_appears", [send("refused"), show(51, "bob.0", "new")]),
    ("refused_never_appears", [send("unconfirmed"), settle("refused"), show(61, "bob.0", "new")]),
    ("refused_never_appears", [send("saved"), add(Answered(52, "new", REFUSAL, keyed=True))]),
    ("nothing_saved_without_majority", [add(Mark(29, "no-majority"), Mark(35, "healed"))]),
    ("refused_without_majority", [OUTAGE, send("unconfirmed")]),
    ("refused_without_majority", [OUTAGE, status_from("a"), unconfirmed_key("a")]),
    ("refused_without_majority", [OUTAGE, ready_from("a", 42), unconfirmed_key("a")]),
    ("refused_on_a_new_connection", [SILENCE, ran("ann.0", 0, "sync"), send("unconfirmed")]),
    ("one_id_for_a_key", [add(Answered(12, "one", {"id": "other", "status": "saved"}, True))]),
    ("no_plaintext_on_disks", [add(Searched(999, "n1", ["n1/data/log"]))]),
    ("shown_as_sent", [show(12, "ann.1", "one", device="bob.0")]),
    ("shown_as_sent", [show(12, "ann.1", "one", id="other")]),
    ("shown_as_sent", [add(Printed(12, "bob.0", {"event": "unreadable", "seq": 9}))]),
    ("one_order_for_all", [show(12, "ann.1", "one", seq=7)]),
    ("one_order_for_all", [send("saved", chat="x"), show(51, "bob.0", "new", seq=0)]),
    ("one_order_for_all", [add(Read(901, "bob.0", "x", [], True))]),
    ("at_most_once", [show(40, "bob.0", "three")]),
    ("at_most_once", [add(Staged(35, "bob.0", "rebuilt")), show(40, "bob.0", "three")]),
    ("at_most_once", [history("bob.0", "one", "two", "two")]),
    ("in_send_order", [history("bob.0", "two", "one")]),
    ("in_send_order", [unshow("two"), show(31, "bob.0", "two")]),
    ("streams_miss_nothing", [unshow("three")]),
    ("streams_miss_nothing", [unshow("one"), add(Staged(15, "bob.0", "killed"))]),
    ("a_kill_costs_one_line", [KILL, unshow("one"), unshow("two")]),
    ("a_kill_costs_one_line", [unshow("three"), add(Staged(901, "bob.0", "killed"))]),
    ("history_is_not_news", [REBUILT, unshow("two"), show(26, "bob.0", "two")]),
    ("history_is_not_news", [ran("bob.1", 0, "link"), show(42, "bob.1", "three")]),
    ("dated_by_most_clocks", [show(12, "ann.1", "one", at_ms=14_000)]),
    ("dated_by_most_clocks", [show(12, "ann.1", "one", at_ms=6_000)]),
    ("places_rise_after_a_restore", [RESTORE, send("saved"), show(51, "bob.0", "new")]),
    ("nothing_lost", [RESTORE, history("bob.1", "two")]),
    ("nothing_lost", [RESTORE, send("saved")]),
    ("one_order_for_all", [RESTORE, history("bob.1", "two")]),
    ("status_tells_the_truth", [survey(0, [], 2, 2, 1)]),
    ("status_tells_the_truth", [survey(0, ["n2"], 2, 2, 2)]),
    ("status_tells_the_truth", [add(Surveyed(9, 8, [], 0, {"n0": 6}, 6, ["n0"]))]),
    ("status_tells_the_truth", [survey(1, ["n2"], 2, 2)]),
    ("status_tells_the_truth", [add(Surveyed(9, 8, [], 0, {"n": 6}, 6, [], {"state": "stopped"}))]),
    ("status_tells_the_truth", [add(Mark(7, "degraded"), Mark(11, "healed")), survey(0, [], 6)]),
    ("health_checks_tell_the_truth", [probe("no majority", 200, 200, 503)]),
    ("health_checks_tell_the_truth", [probe("no majority", 503, 503, 503)]),
    ("health_checks_tell_the_truth", [probe("no majority", 200, 503, 200)]),
    ("health_checks_tell_the_truth", [probe("fellow ailing", 200, 503, 503)]),
    ("health_checks_tell_the_truth", [probe("fellow ailing", 200, 200, 200)]),
    ("health_checks_tell_the_truth", [probe("own disk hung", 200, 200, 503)]),
    ("health_checks_tell_the_truth", [probe("whole", 200, 200, 503)]),
    ("misplaced_nodes_end", [twins(2)]),
    ("misplaced_nodes_end", [twins(2, (1, "runs twice"), (1, "runs twice"))]),
    ("misplaced_nodes_end", [twins(2, (0, "runs twice"))]),
    ("misplaced_nodes_end", [twins(2, (1, "address in use"))]),
    ("misplaced_nodes_end", [twins(11, (1, "runs twice"))]),
    ("a_minority_stops_no_one", [add(Mark(29, "degraded"), Mark(55, "healed")), send("refused")]),
    ("a_minority_stops_no_one", [add(Mark(40, "degraded"), Mark(45, "healed"))]),
    ("refusals_have_the_right_code", [OUTAGE, refuse("ann.0", "denied")]),
    ("refusals_have_the_right_code", [OUTAGE, refuse("ann.0", "removed")]),
    ("refusals_have_the_right_code", [refuse("ann.1", "denied", "was removed from its account")]),
    ("removals_say_if_backed_up", [DEAD_BACKUP, add(Confirmed(42, 41, "device remove", True))]),
    ("removals_say_if_backed_up", [DEAD_BACKUP, add(Confirmed(49, 41, "device remove", False))]),
    ("removals_say_if_backed_up", [DEAD_BACKUP, add(Confirmed(22, 21, "device remove", False))]),
    ("status_dates_the_backup", [DEAD_BACKUP, ALL_RESTART, backup(54, "behind", 14_000)]),
    ("status_dates_the_backup", [DEAD_BACKUP, ALL_RESTART, backup(46, "following", 6000)]),
    ("status_dates_the_backup", [DEAD_BACKUP, backup(43, "following", 3000)]),
    ("status_dates_the_backup", [DEAD_BACKUP, backup(49, "behind", 9000)]),
    ("status_dates_the_backup", [DEAD_BACKUP, backup(49, "stopped", 1000)]),
    ("status_dates_the_backup", [DEAD_BACKUP, add(Surveyed(50, 49, [], 4, {"n0": 6}, 6, []))]),
    ("streams_are_current_when_they_say", [*LATE, event(33, "offline"), event(34, "online")]),
    ("held_is_not_current", [event(40.5, "held"), ran("bob.0", 0, "sync")]),
    ("held_is_not_current", [event(32, "held"), CURRENT, event(44, "released")]),
    (
        "streams_are_current_when_they_say",
        [*LATE, event(33, "offline"), event(33, "held", "x"), event(34, "online")],
    ),
    ("status_tells_the_truth", [add(Surveyed(9, 8, [], 1, {}, 0, [], listening=True))]),
    ("streams_are_current_when_they_say", [*LATE, REWAKE, event(34, "ready")]),
    ("streams_are_current_when_they_say", [*LATE, ran("bob.0", 0, "sync")]),
    ("streams_are_current_when_they_say", [*LATE, event(33, "held"), ran("bob.0", 0, "sync")]),
    ("status_is_current_when_it_says", [glance("one")]),
    ("status_is_current_when_it_says", [glance()]),
    ("shut_out_at_once", [pending("bob.0", "bob.1", barred=False)]),
    ("shut_out_at_once", [pending("bob.0", "bob.1"), send("saved", home="bob.1")]),
    ("shut_out_at_once", [pending("bob.1", "bob.0"), send("saved"), show(51, "bob.0", "new")]),
    ("removed_writes_nothing", [pending("ann.1", "ann.0")]),
    ("removed_writes_nothing", [add(Ran(41, 40, "ann.1", ["rotate"], 5, [{"barred": False}], ""))]),
    ("removed_writes_nothing", [RECOVERED, pending("ann.1", "ann.0", barred=False)]),
    ("same_state_and_keys", [lambda sample: sample.poll(barred_by="ann.0")]),
    ("restarts_go_unnoticed", [RESTART, send("refused")]),
    ("restarts_go_unnoticed", [add(Stopped(9, 4, "n0"))]),
    ("refusals_are_quick_and_clear", [add(Barred(9, 8, "a 13th device", 0, "12", "12"))]),
    ("refusals_are_quick_and_clear", [add(Barred(9, 8, "a 13th device", 3, "no", "12"))]),
    ("refusals_are_quick_and_clear", [add(Barred(9, 1, "a 13th device", 3, "12", "12"))]),
    ("sends_at_once", [WOKE, send("saved", took_s=3), witness]),
    ("sends_at_once", [WOKE, send("refused"), witness]),
    ("agree_in_time", [add(Mark(45, "restarting")), send("refused")]),
    ("removed_reads_nothing", [show(31, "ann.1", "three")]),
    ("removed_writes_nothing", [send("saved", home="ann.1")]),
    ("removed_writes_nothing", [send("unconfirmed", home="ann.1"), show(51, "bob.0", "new")]),
    ("removed_writes_nothing", [ran("ann.1", 0, "rotate")]),
    ("removed_writes_nothing", [ran("ann.1", 5, "device", "remove")]),
    ("outsiders_stay_out", [history("cat.0", "one")]),
    ("outsiders_stay_out", [send("saved", home="cat.0", chat="x")]),
    ("same_state_and_keys", [lambda sample: sample.poll(key_check="other")]),
    ("same_state_and_keys", [lambda sample: sample.poll_unsettled()]),
    ("same_state_and_keys", [lambda sample: sample.poll(members=["ann.0"])]),
    ("agree_in_time", [unshow("three"), show(61, "bob.0", "three")]),
    ("agree_in_time", [add(Mark(2, "fault"), Mark(3, "healed")), send("refused")]),
    (
        "agree_in_time",
        [unshow("three"), add(Staged(61, "bob.0", "removing")), show(62, "bob.0", "three")],
    ),
    ("agree_in_time", [OUTAGE, add(Task(86, 50, "agree", True))]),
    ("changes_get_done", [add(Task(20, 10, "recover", False))]),
    ("answers_in_time", [OUTAGE, send("refused", took_s=16)]),
    ("commands_end_well", [ran("bob.0", 101, "status")]),
    ("commands_end_well", [ran("bob.0", None, "status")]),
    ("commands_end_well", [ran("bob.0", 1, "watch")]),
    ("features_as_documented", [add(Expected(9, "a deletion is final", "null", "1"))]),
    ("enough_happened", [unshow("one"), unshow("two"), unshow("three")]),
]

ALLOWED: dict[str, list[Step]] = {
    "nothing amiss": [lambda sample: sample.poll()],
    "refused in an outage": [OUTAGE, send("refused")],
    "a key is unconfirmed under a new owner": [OUTAGE, status_from("a"), unconfirmed_key("b")],
    "a key is unconfirmed after ready": [OUTAGE, ready_from("a", 42), unconfirmed_key("b")],
    "a key is unconfirmed as owners change": [OUTAGE, status_from(""), unconfirmed_key("")],
    "a key is unconfirmed before its owner catches up": [
        OUTAGE,
        status_from("a", current=False),
        unconfirmed_key("a"),
        status_from("a", t=60),
    ],
    "unconfirmed on a silent node": [
        SILENCE,
        add(Ran(51, 40, "ann.0", ["send"], 4, [], "")),
        send("unconfirmed"),
        settle("refused"),
    ],
    "a removed device is refused": [send("refused", home="ann.1"), ran("ann.1", 3, "rotate")],
    "a removed device shows older messages": [show(70, "ann.1", "one")],
    "a device is removed before a message is late": [
        unshow("three"),
        add(Staged(31, "bob.0", "removing")),
        show(99, "bob.0", "three"),
    ],
    "a rewound home repeats": [add(Staged(35, "bob.0", "rewound")), show(36, "bob.0", "three")],
    "a killed stream loses its last line": [
        unshow("three"),
        add(Staged(31, "bob.0", "killed"), Staged(32, "bob.0", "awake")),
    ],
    "a restore loses what came after the backup": [RESTORE, history("bob.1", "one")],
    "status waits for an empty disk": [survey(4, [], 2, 2, 0), survey(0, [], 2, 2, 2)],
    "a lone node is alive and not ready": [probe("no majority", 200, 503, 503)],
    "status fails with every node dead": [add(Surveyed(9, 8, [], 1, {}, 0, [], listening=False))],
    "a restart of all waits anew": [DEAD_BACKUP, ALL_RESTART, backup(52, "behind", 12_000)],
    "a ledger elsewhere outlasts the follower": [
        add(Followed(2, "ready", False), Followed(40, "dead", False)),
        add(Confirmed(49, 41, "device remove", True)),
    ],
    "a twin ends": [twins(2, (1, "runs twice"))],
    "a removed device votes": [pending("ann.1", "ann.0", barred=False)],
    "a removed device is told so": [refuse("ann.1", "removed", "was removed from its account")],
    "a dead backup is called that": [
        DEAD_BACKUP,
        add(Confirmed(22, 21, "device remove", True)),
        backup(41, "following", 1000),
        backup(45, "behind", 5000),
        backup(49, "stopped", 9000),
    ],
    "a device that says what it holds is online, and later current": [
        *LATE,
        event(33, "offline"),
        event(33, "held"),
        event(34, "online"),
        event(39, "released"),
        CURRENT,
        glance("one", "two"),
    ],
    "a send fails while shards fail over": [
        add(Mark(29, "fault"), Mark(48, "degraded"), Mark(55, "healed")),
        send("refused"),
        witness,
    ],
    "a limit is named": [add(Barred(9, 8, "a 13th device", 3, "at most 12", "12"))],
    "a send fails once a fault follows a restart": [
        RESTART,
        add(Mark(49, "fault")),
        send("refused"),
    ],
    "a device that starts just after a heal is refused": [
        add(Mark(40, "fault"), Mark(47, "healed")),
        WOKE,
        send("refused"),
        witness,
    ],
    "a starting device is refused in a chat where no one sends": [
        add(Mark(40, "fault"), Mark(41, "healed")),
        WOKE,
        send("refused"),
    ],
    "a sleeper is late": [
        unshow("three"),
        add(Staged(20, "bob.0", "asleep"), Staged(99, "bob.0", "awake")),
        show(100, "bob.0", "three"),
    ],
}


def spoiled(steps: list[Step]) -> Sample:
    sample = Sample()
    for step in steps:
        step(sample)
    return sample


class Judgements(unittest.TestCase):
    def test_each_planted_fault_is_caught(self) -> None:
        for n, (judgement, steps) in enumerate(FAULTS):
            with self.subTest(n=n, judgement=judgement):
                self.assertIn(judgement, spoiled(steps).broken())

    def test_every_judgement_has_a_planted_fault(self) -> None:
        self.assertEqual({name for name, _ in FAULTS}, {j.__name__ for j in JUDGEMENTS})

    def test_what_is_allowed_passes(self) -> None:
        for name, steps in ALLOWED.items():
            with self.subTest(name):
                self.assertEqual(spoiled(steps).broken(), set())

    def test_recovery_lasts_until_the_last_device_has_caught_up(self) -> None:
        sample = spoiled([OUTAGE, unshow("three"), show(58, "bob.0", "three")])
        self.assertEqual(list(recoveries(Story(sample.events))), [("outage", 3, False)])

    def test_a_record_reads_back_as_written(self) -> None:
        events = Sample().events
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "record.jsonl")
            with closing(Recorder(path)) as record:
                for event in events:
                    record.add(event)
            self.assertEqual(list(load(path)), events)
