"""Judges a record against each promise. It runs nothing."""

import re
from collections import Counter
from collections.abc import Callable, Iterator

from check.judge import access, backups, currency, operating, saving, showing, timing
from check.judge.story import Story
from check.record import Confirmed, Expected, Followed, Printed, Ran, Task


def features_as_documented(story: Story) -> Iterator[str]:
    """Docs: each step of the scripts, from edits, blocks and bots to restores and moved shards."""
    for step in story.all(Expected):
        if step.got != step.want:
            yield f"'{step.promise}' at {step.t:.2f}: got {step.got[:300]}, not {step.want[:300]}"


def enough_happened(story: Story) -> Iterator[str]:
    """The run itself: messages were saved, and shown live."""
    if not any(message.status == "saved" for message in story.messages.values()):
        yield "no message was saved"
    if not any(story.known(p.line for p in home.printed) for home in story.homes.values()):
        yield "no stream showed a message"


JUDGEMENTS: list[Callable[[Story], Iterator[str]]] = [
    saving.nothing_lost,
    saving.refused_never_appears,
    saving.unconfirmed_ends,
    saving.nothing_saved_without_majority,
    saving.refused_without_majority,
    saving.refused_on_a_new_connection,
    saving.refusals_have_the_right_code,
    saving.one_id_for_a_key,
    saving.no_plaintext_on_disks,
    showing.shown_as_sent,
    showing.one_order_for_all,
    showing.places_rise_after_a_restore,
    showing.dated_by_most_clocks,
    showing.at_most_once,
    showing.in_send_order,
    showing.streams_miss_nothing,
    showing.a_kill_costs_one_line,
    showing.history_is_not_news,
    currency.streams_are_current_when_they_say,
    currency.held_is_not_current,
    currency.status_is_current_when_it_says,
    access.removed_reads_nothing,
    access.removed_writes_nothing,
    access.shut_out_at_once,
    access.outsiders_stay_out,
    access.same_state_and_keys,
    timing.agree_in_time,
    timing.sends_at_once,
    timing.changes_get_done,
    timing.answers_in_time,
    timing.commands_end_well,
    features_as_documented,
    operating.status_tells_the_truth,
    operating.health_checks_tell_the_truth,
    operating.misplaced_nodes_end,
    operating.a_minority_stops_no_one,
    operating.restarts_go_unnoticed,
    operating.refusals_are_quick_and_clear,
    backups.removals_say_if_backed_up,
    backups.status_dates_the_backup,
    enough_happened,
]


def _tally(title: str, counts: Counter[str]) -> None:
    print(f"{title}: " + (", ".join(f"{n} {key}" for key, n in counts.most_common()) or "none"))


def report(story: Story) -> bool:
    """Prints what happened and each verdict. True if every promise held."""
    _tally("Sends", Counter(message.status for message in story.messages.values()))
    _tally("Settled later", Counter(m.settled for m in story.messages.values() if m.settled))
    _tally("Changes", Counter(task.name.split(" (")[0] for task in story.all(Task)))
    _tally("Homes", Counter(s.stage for home in story.homes.values() for s in home.stages))
    confirmed = (("" if c.backed_up else "not ") + "backed up" for c in story.all(Confirmed))
    if story.all(Followed):
        _tally("Confirmed removals", Counter(confirmed))
    _tally("Events", Counter(p.line["event"] for p in story.all(Printed) if "event" in p.line))
    errors = [ran.stderr.strip().split("\n")[-1] for ran in story.all(Ran) if ran.code == 1]
    _tally("Exit code 1", Counter(repr(re.sub("[0-9a-f]{6,}", "_", e)) for e in errors))
    print(f"Scripted expectations: {len(story.all(Expected))}")
    print(f"Messages shown or listed: {sum(1 for _ in story.sightings())}")
    if took := sorted(a.t - m.sent.t for m, a in timing.early_sends(story)):
        spread = f"median {took[len(took) // 2]:.2f} s, slowest {took[-1]:.2f} s"
        print(f"Sends before `watch` was ready, in a calm: {len(took)}, {spread}")
    for fault, seconds, cut_short in timing.recoveries(story):
        print(f"All agreed {'over ' if cut_short else ''}{seconds:.1f} s after: {fault}")
    held = True
    for judgement in JUDGEMENTS:
        findings = list(judgement(story))
        print(f"{f'BROKEN x{len(findings)}' if findings else 'held'}  {judgement.__doc__}")
        for finding in findings[:5]:
            print(f"      {finding}")
        held &= not findings
    return held
