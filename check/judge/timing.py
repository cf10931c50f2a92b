"""How long things may take, and how commands may end."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from check.judge.story import Story
from check.record import Ran, Staged, Task

AGREE_S = 30.0
SLACK_S = 5.0
"""Allowed past a send's timeout, for starting a process on a busy machine."""


@dataclass(slots=True)
class Wait:
    """A time for which some device was behind. A failed send is a wait since the last fault."""

    began: float
    ended: float
    what: object
    failure: bool = False


def waits(story: Story) -> Iterator[Wait]:
    for task in story.all(Task):
        if task.name != "cluster wait":
            yield Wait(task.began, task.t, task.name)
    for home in story.homes.values():
        woke, live_until = [0, *home.times("awake")], home.first("removing")
        # What a removed device shows later, it lacked for as long as it was live, if it ran at all.
        for printed in (p for p in home.printed if p.t < live_until or home.times("awake")):
            ended = min(printed.t, live_until)
            for message in story.known([printed.line]):
                # A send that outlives its process waits for the sender's next start.
                restarts = [0, *story.homes[message.sent.home].times("awake")]
                began = max(message.sent.t, woke[bisect(woke, ended) - 1])
                if message.saved_at > printed.t:
                    began = max(began, restarts[bisect(restarts, printed.t) - 1])
                yield Wait(began, ended, message)
    for message in story.messages.values():
        sender = story.homes[message.sent.home]
        for answer in message.answers:
            member = story.inside(sender.account, message.sent.chat, message.sent.t, answer.t)
            if answer.line["status"] != "saved" and member and answer.t < sender.first("removing"):
                yield Wait(message.sent.t, answer.t, message, failure=True)


def recoveries(story: Story) -> Iterator[tuple[str, float, bool]]:
    """For each heal: the fault, the time until no one was behind, and whether a fault cut in."""
    every = list(waits(story))
    for healed, next_fault, fault in story.phases("healed"):
        if healed:
            behind = [w.ended for w in every if w.began < healed]
            failing = [w.ended for w in every if w.failure and w.ended < next_fault]
            agreed = max([healed, *behind, *failing])
            yield fault, min(agreed, next_fault) - healed, agreed > next_fault


def agree_in_time(story: Story) -> Iterator[str]:
    """P4: on a healed cluster no device stays behind for 30 s, and no send fails after that."""
    calms = list(story.phases("healed"))
    for wait in waits(story):
        for healed, next_fault, fault in calms:
            if wait.failure and healed + AGREE_S < wait.ended < next_fault:
                yield f"{wait.what} failed at {wait.ended:.2f}, long after '{fault}' healed"
            elif (calm_s := min(wait.ended, next_fault) - max(wait.began, healed)) > AGREE_S:
                yield f"{wait.what} took {calm_s:.1f} s after '{fault}' healed"


def changes_get_done(story: Story) -> Iterator[str]:
    """P2, P10: each link, removal, recovery and unconfirmed send ends, if it is repeated."""
    for task in story.all(Task):
        if not task.done:
            yield f"{task.name}, begun {task.began:.2f}, never got done"


def answers_in_time(story: Story) -> Iterator[str]:
    """Commands: a send answers within its timeout."""
    for message in story.messages.values():
        for answer in message.answers[:1]:
            took_s = answer.t - message.sent.t
            if not answer.keyed and took_s > message.sent.timeout_s + SLACK_S:
                yield f"{message} took {took_s:.1f} s, with --timeout {message.sent.timeout_s}"


def commands_end_well(story: Story) -> Iterator[str]:
    """Commands: none hangs or crashes, and `watch` stays until it is stopped or removed."""
    stops: dict[str, list[float]] = defaultdict(list)
    for staged in story.all(Staged):
        if staged.stage in ("asleep", "killed", "removing"):
            stops[staged.home].append(staged.t)
    for ran in story.all(Ran):
        home = story.homes.get(ran.home)
        stopped = any(ran.began < t <= ran.t for t in stops[ran.home])
        doomed = home is not None and home.first("removing") < ran.t
        signalled = ran.code in (-9, -15) and stopped
        if not signalled and ran.code not in (0, 1, 3, 4, 5):
            yield f"{ran.args} on {ran.home} ended with {ran.code}: {ran.stderr}"
        elif ran.args == ["watch"] and not stopped and not doomed:
            yield f"watch on {ran.home} ended by itself at {ran.t:.2f}: {ran.stderr}"
