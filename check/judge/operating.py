"""What an operator is told, and what the cluster does not let anyone do."""

from collections.abc import Iterator

from check.judge.story import Story
from check.judge.timing import AT_ONCE_S, waits
from check.record import Barred, Probed, Stopped, Surveyed

HAND_OVER_S = 4.0
"""The 3 s that a node may take to hand its shards over, and 1 s for its process to end."""


def status_tells_the_truth(story: Story) -> Iterator[str]:
    """Operating: `cluster status` exits 0 only if every shard has all its replicas, and else 4."""
    for survey in story.all(Surveyed):
        ailing = survey.dead + survey.waiting
        whole = not ailing and sum(survey.replicas.values()) >= survey.wanted > 0
        if survey.code != 4 and not (survey.code == 0 and whole):
            yield f"{survey}"


def alive_is_not_ready(story: Story) -> Iterator[str]:
    """Operating: a running node is alive, and is ready just when it reaches a majority."""
    for probe in story.all(Probed):
        if (probe.alive, probe.ready) != (200, 200 if probe.has_majority else 503):
            yield f"{probe}"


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
