"""What users and operators are told about a backup that follows."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from check.judge.story import Story
from check.judge.timing import SETTLED_S
from check.record import Confirmed, Followed, Restarted, Surveyed

BEHIND_S = 2.0
STOPPED_S = 8.0
ROUND_S = 0.5
"""Allowed for a last report that was on its way when the backup died."""


def _stretches(
    story: Story, state: str, keeps_ledger: bool | None = None
) -> list[tuple[float, float]]:
    changes = [*story.all(Followed), Followed(inf, "dead")]
    return [
        (a.t, b.t)
        for a, b in pairwise(changes)
        if a.state == state and keeps_ledger in (None, a.keeps_ledger)
    ]


def removals_say_if_backed_up(story: Story) -> Iterator[str]:
    """Backups: no removal is confirmed while the ledger is down, and all others are in it."""
    dead = _stretches(story, "dead", keeps_ledger=True)
    ready = _stretches(story, "ready") + _stretches(story, "dead", keeps_ledger=False)
    calms = [(healed + SETTLED_S, ended) for healed, ended, _ in story.phases("healed")]
    for removal in story.all(Confirmed):
        # A restored cluster has no backup, and so promises none.
        if story.restored_by(removal.t):
            continue
        within = [
            any(a < removal.began and removal.t < b for a, b in s) for s in (dead, ready, calms)
        ]
        if within[0]:
            yield f"{removal.name} was confirmed at {removal.t:.2f}, though the ledger was down"
        elif not removal.backed_up and within[1] and within[2]:
            yield f"{removal.name} was not backed up at {removal.t:.2f}, though all was well"


def status_dates_the_backup(story: Story) -> Iterator[str]:
    """Backups: `cluster status` never makes a dead backup out to be newer than it is."""
    for died, ended in _stretches(story, "dead"):
        for survey in story.all(Surveyed):
            age_s = survey.began - died - ROUND_S
            blank = not any(survey.replicas.values())  # No node with any data has answered.
            if blank or age_s < 0 or survey.t > ended or story.restored_by(survey.t):
                continue
            states = {"stopped"}
            # The 8 s begin again when all nodes restart at once.
            restarts = [r.t for r in story.all(Restarted) if r.began < survey.t]
            unsure_s = survey.began - max([died, *restarts]) - ROUND_S
            states |= {"behind"} if unsure_s < STOPPED_S else set()
            states |= {"following"} if age_s < BEHIND_S else set()
            backup = survey.backup or {}
            told_ms = backup.get("age_ms")
            too_new = told_ms is not None and told_ms < age_s * 1000
            if backup.get("state") not in states or too_new:
                yield f"{survey.began - died:.1f} s after the backup died: {survey}"
