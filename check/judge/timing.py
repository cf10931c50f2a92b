"""How long things may take, and how commands may end."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from check.judge.story import Message, Story
from check.record import Answered, Ran, Staged, Task

AGREE_S = 30.0
SLACK_S = 5.0
"""Allowed past a send's timeout, for starting a process on a busy machine."""
AT_ONCE_S = 2.0
"""The shortest `--timeout` that the driver gives."""
SETTLED_S = 5.0
"""A device that starts this long after a heal has no fault to get over."""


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
        for answer in message.answers:
            if answer.line["status"] != "saved" and _entitled(story, message, answer):
                yield Wait(message.sent.t, answer.t, message, failure=True)


def _entitled(story: Story, message: Message, answer: Answered) -> bool:
    """Whether the sender was surely in its account and in the chat until this answer."""
    sender = story.homes[message.sent.home]
    member = story.inside(sender.account, message.sent.chat, message.sent.t, answer.t)
    return bool(member) and answer.t < sender.first("removing")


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


def early_sends(story: Story) -> Iterator[tuple[Message, Answered]]:
    """Sends of devices that had started in a calm and were not yet ready, with their answers."""
    calms = [(healed + SETTLED_S, ended - AT_ONCE_S) for healed, ended, _ in story.phases("healed")]
    starts: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for home in story.homes.values():
        readies = [p.t for p in home.printed if p.line.get("event") == "ready"]
        for woke in home.times("awake"):
            ready = min((t for t in readies if t > woke), default=inf)
            starts[home.name] += [
                (woke, min(ready, end)) for start, end in calms if start < woke < end
            ]
    for message in story.messages.values():
        if any(woke < message.sent.t < until for woke, until in starts[message.sent.home]):
            yield from ((message, a) for a in message.answers[:1] if _entitled(story, message, a))


def sends_at_once(story: Story) -> Iterator[str]:
    """Catching up: a new, rebuilt or returning device sends in 2 s, if others in that chat can."""
    for message, answer in early_sends(story):
        sent, due = message.sent, message.sent.t + AT_ONCE_S
        if answer.line["status"] != "saved" or answer.t > due:
            others = (m for m in story.messages.values() if m.sent.home != sent.home)
            if any(
                m.sent.chat == sent.chat and sent.t < m.sent.t < m.saved_at < due for m in others
            ):
                yield f"{message} was {answer.line['status']} after {answer.t - sent.t:.1f} s"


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
