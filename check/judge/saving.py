"""What `saved`, `refused` and `unconfirmed` must mean."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from check.judge.story import Message, Story
from check.record import Ran, Read, Restored, Searched

NOTICE_S = 2.0
"""Time to notice closed links. A send to a silent node may stay unconfirmed at any time."""


def nothing_lost(story: Story) -> Iterator[str]:
    """P1, P5, P10-P12: all that was saved or shown is in each member device's last history."""
    stored: dict[str, list[Message]] = defaultdict(list)
    for message in story.messages.values():
        if message.stored_by < inf and not story.undone(message):
            stored[message.sent.chat].append(message)
    for read in story.all(Read):
        if read.final:
            home, held = story.homes[read.home], {line.get("text") for line in read.lines}
            for message in stored[read.chat]:
                if message.sent.text not in held and story.may_read(home, message):
                    yield f"{message} is not in the history on {home.name}"
    # A device that ran during the load may hold what the store has lost.
    readers = [story.homes[read.home] for read in story.all(Read) if read.final]
    afresh = {home.account for home in readers if not home.times("awake")}
    for account in sorted({home.account for home in story.homes.values()} - afresh):
        yield f"{account}'s history could not be read from the store alone"


def refused_never_appears(story: Story) -> Iterator[str]:
    """P2: a refused send is shown nowhere, and is not later called saved."""
    for message in story.messages.values():
        words = {a.line["status"] for a in message.answers if not a.keyed} | {message.settled}
        if (message.status == "refused" or "refused" in words) and message.stored_by < inf:
            yield f"{message} was refused, yet was stored by {message.stored_by:.2f}"
        # A later try under the same key may save it, but no earlier one may have.
        elif any(a.t > message.stored_by for a in message.answers if a.line["status"] == "refused"):
            yield f"{message} was refused under its key, yet was stored by {message.stored_by:.2f}"


def unconfirmed_ends(story: Story) -> Iterator[str]:
    """C2: a send ends as saved or refused, unless there was a restore, or its device is removed."""
    if any(story.all(Restored)):
        return
    for message in story.messages.values():
        is_removed = story.homes[message.sent.home].first("removing") < inf
        if message.settled == "unconfirmed" and not is_removed:
            yield f"{message} was settled as neither saved nor refused"


def nothing_saved_without_majority(story: Story) -> Iterator[str]:
    """P1, P12: with no majority of current replicas, nothing new is saved or shown."""
    for began, ended, fault in [*story.phases("no-majority"), *story.phases("majority-dead")]:
        for message in story.messages.values():
            if began < message.sent.t and message.stored_by < ended:
                yield f"{message} was stored during '{fault}'"


def refused_without_majority(story: Story) -> Iterator[str]:
    """P2: once a majority is seen to be dead, a new send is refused, not left unconfirmed."""
    for began, ended, fault in story.phases("majority-dead"):
        for message in _left_unconfirmed(story, began, ended):
            yield f"{message} was left unconfirmed, though begun well into '{fault}'"


def refused_on_a_new_connection(story: Story) -> Iterator[str]:
    """P2: with a majority silent, a device that has started since then has its sends refused."""
    for began, ended, fault in story.phases("no-majority"):
        # Only a process from before the fault can hold a connection to a silent node.
        older = [ran for ran in story.all(Ran) if ran.began < began < ran.t]
        for message in _left_unconfirmed(story, began, ended):
            if not any(ran.home == message.sent.home and ran.t > message.sent.t for ran in older):
                yield f"{message} was left unconfirmed, though its device started during '{fault}'"


def _left_unconfirmed(story: Story, began: float, ended: float) -> Iterator[Message]:
    for message in story.messages.values():
        for answer in message.answers[:1]:
            within = began + NOTICE_S < message.sent.t and answer.t < ended
            is_left = within and answer.line["status"] == "unconfirmed"
            if is_left and (not answer.keyed or _had_caught_up(story, message, began)):
                yield message


def _had_caught_up(story: Story, message: Message, fault_t: float) -> bool:
    """Whether the process that first answered a send had been seen to catch up before that send.

    Until then it can't tell its home from an old copy, which has forgotten that a key was used.
    """
    sent, answer = message.sent, message.answers[0]
    runs = [ran for ran in story.runs[sent.home] if ran.owner]
    owners = {ran.owner for ran in runs if ran.t == answer.t and sent.text in ran.args}
    earlier = (ran for ran in runs if ran.owner in owners and ran.t < sent.t)
    # The device may have changed hands between such a line and the reading of it.
    lines = (it for it in story.homes[sent.home].printed if it.t + NOTICE_S < fault_t)
    was_ready = any(it.owner in owners and it.line.get("event") == "ready" for it in lines)
    return was_ready or any(_was_current(ran) for ran in earlier)


def _was_current(ran: Ran) -> bool:
    return (ran.args == ["sync"] and ran.code == 0) or any(it.get("current") for it in ran.lines)


def refusals_have_the_right_code(story: Story) -> Iterator[str]:
    """Commands: a refusal's `code` is `removed` just on a removed device, and `denied` by rule."""
    for message in story.messages.values():
        sender = story.homes[message.sent.home]
        for answer in (a for a in message.answers if a.line["status"] == "refused"):
            codes = {"unavailable"}
            if not story.inside(sender.account, message.sent.chat, message.sent.t, answer.t):
                codes.add("denied")
            if answer.t > sender.first("removing"):
                codes |= {"removed", "denied"}
            if "was removed from its account" in answer.line.get("reason", ""):
                codes &= {"removed"}
            if answer.line.get("code") not in codes:
                yield f"{message} was refused with {answer.line}"


def one_id_for_a_key(story: Story) -> Iterator[str]:
    """Bots: each repetition of a saved send under its key answers with the same id."""
    for message in story.messages.values():
        ids = {a.line["id"] for a in message.answers if a.line["status"] == "saved"}
        if len(ids) > 1:
            yield f"{message} was saved as {sorted(ids)}"


def no_plaintext_on_disks(story: Story) -> Iterator[str]:
    """Security: no message's text is in a node's files or logs, or in a device's home."""
    for search in story.all(Searched):
        for path in search.hits:
            yield f"{path} holds plaintext"
