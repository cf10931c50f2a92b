"""What an operator is told, and what the cluster does not let anyone do."""

from collections.abc import Iterator

from check.judge.story import Story
from check.judge.timing import AT_ONCE_S, waits
from check.record import Barred, Condition, Misplaced, Phase, Probed, Stopped, Surveyed

HAND_OVER_S = 4.0
"""The 3 s that a node may take to hand its shards over, and 1 s for its process to end."""
MISPLACED_S = 10.0
"""The docs say "within seconds"."""
FAIL_OVER_S = 4.0
"""The longest silence that nodes allow each other, under overload."""
UNSOUND: tuple[Phase, ...] = ("degraded", "no-majority", "majority-dead")
HEALTH: dict[Condition, tuple[int, int, int]] = {
    "whole": (200, 200, 200),
    "fellow ailing": (200, 200, 503),
    "own disk hung": (200, 503, 503),
    "no majority": (200, 503, 503),
}


def status_tells_the_truth(story: Story) -> Iterator[str]:
    """Operating: `cluster status` exits 0 only if all is well, and 4 if a node answers."""
    unsound = [span for phase in UNSOUND for span in story.phases(phase)]
    for survey in story.all(Surveyed):
        ailing = survey.dead + survey.waiting
        ailing += [fault for a, b, fault in unsound if a < survey.began and survey.t < b]
        ailing += {(survey.backup or {}).get("state", "")} & {"stopped", "forked"}
        whole = not ailing and sum(survey.replicas.values()) >= survey.wanted > 0
        unreachable = survey.code == 1 and not survey.listening
        if survey.code != 4 and not unreachable and not (survey.code == 0 and whole):
            yield f"{survey}"


def health_checks_tell_the_truth(story: Story) -> Iterator[str]:
    """Operating: ready just with a majority and a sound disk; safe to stop just when whole."""
    for probe in story.all(Probed):
        if (probe.alive, probe.ready, probe.safe_to_stop) != HEALTH[probe.condition]:
            yield f"{probe}"


def misplaced_nodes_end(story: Story) -> Iterator[str]:
    """Operating: one of two twins, and each node on another's data, soon exits 1 and says why."""
    for case in story.all(Misplaced):
        clear = all(code == 1 and case.cause in said for code, said in case.ended)
        if len(case.ended) != case.wanted or not clear or case.t - case.began > MISPLACED_S:
            yield f"{case.attempt}, after {case.t - case.began:.1f} s: {case.ended}"


def a_minority_stops_no_one(story: Story) -> Iterator[str]:
    """Operating: with a node or a zone dead or hung, shards fail over and sends are saved."""
    failures = [wait for wait in waits(story) if wait.failure]
    for began, ended, fault in story.phases("degraded"):
        for wait in failures:
            if began + FAIL_OVER_S < wait.began and wait.ended < ended:
                yield f"{wait.what} failed at {wait.ended:.2f}, well into '{fault}'"
        if not any(began < m.sent.t and m.saved_at < ended for m in story.messages.values()):
            yield f"nothing was saved during '{fault}'"


def restarts_go_unnoticed(story: Story) -> Iterator[str]:
    """Operating: SIGTERM ends a node in 3 s, and a rolling restart fails no send."""
    for stop in story.all(Stopped):
        if stop.t - stop.began > HAND_OVER_S:
            yield f"{stop.node} took {stop.t - stop.began:.1f} s to stop"
    for began, ended, _ in story.phases("restarting"):
        for wait in waits(story):
            if wait.failure and began < wait.began and wait.ended < ended:
                yield f"{wait.what} failed at {wait.ended:.2f}, in a rolling restart"


def refusals_are_quick_and_clear(story: Story) -> Iterator[str]:
    """Limits, invitations, credentials: what is forbidden fails at once, and says why."""
    for bar in story.all(Barred):
        took_s = bar.t - bar.began
        if bar.code not in (1, 3) or bar.cause not in bar.said or took_s > AT_ONCE_S:
            yield f"{bar.attempt} exited {bar.code} after {took_s:.1f} s: {bar.said[:300]!r}"
