"""Who is in, and what those who are out can no longer do."""

from collections.abc import Iterator
from math import inf

from check.judge.story import Story
from check.record import Polled, Ran


def removed_reads_nothing(story: Story) -> Iterator[str]:
    """P6: a device shows nothing that was begun after its removal was confirmed."""
    removed = {name: home.first("removed") for name, home in story.homes.items()}
    by_device: dict[str, float] = {}
    for name, home in story.homes.items():
        by_device[home.device] = min(by_device.get(home.device, inf), removed[name])
    for _, home, line in story.sightings():
        for message in story.known([line]):
            if message.sent.t > by_device[home.device]:
                yield f"{home.name}, removed at {by_device[home.device]:.2f}, showed {message}"


def removed_writes_nothing(story: Story) -> Iterator[str]:
    """P7: once its removal is confirmed, a device's sends and changes all fail."""
    removed = {name: home.first("removed") for name, home in story.homes.items()}
    for message in story.messages.values():
        if message.sent.t > removed[message.sent.home] and message.stored_by < inf:
            yield f"{message} was stored, though begun after its device's removal"
    for ran in story.all(Ran):
        change = "rotate" in ran.args or "remove" in ran.args
        if change and ran.code in (0, 5) and ran.began > removed.get(ran.home, inf):
            yield f"{ran.home} was removed, yet {ran.args} exited {ran.code}"


def outsiders_stay_out(story: Story) -> Iterator[str]:
    """Groups: an account neither reads nor writes what is sent while it is out."""
    for _, home, line in story.sightings():
        for message in story.known([line]):
            if story.may_read(home, message) is False:
                yield f"{home.name} showed {message}, sent while it was not in that chat"
    for message in story.messages.values():
        sender = story.homes[message.sent.home]
        if message.stored_by < inf and story.may_read(sender, message) is False:
            yield f"{message} was stored, though its sender was not in that chat"


def same_state_and_keys(story: Story) -> Iterator[str]:
    """P3, P4: an account's devices reach one epoch, tree and key, with just the right members."""
    for poll in story.all(Polled):
        members = sorted(story.homes[name].device for name in poll.statuses)
        views = {
            (s.get("epoch"), s.get("root"), s.get("key_check")) for s in poll.statuses.values()
        }
        if len(views) > 1:
            yield f"{poll.account}'s devices differ at {poll.t:.2f}: {views}"
        for name, status in poll.statuses.items():
            if sorted(status.get("members", [])) != members:
                yield f"{name} at {poll.t:.2f} has members {status.get('members')}, not {members}"
