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
    """P7: once its removal is confirmed, a device's sends and changes fail, but for a vote."""
    removed = {name: home.first("removed") for name, home in story.homes.items()}
    for message in story.messages.values():
        if message.sent.t > removed[message.sent.home] and message.stored_by < inf:
            yield f"{message} was stored, though begun after its device's removal"
    for ran in story.all(Ran):
        change = "rotate" in ran.args or "remove" in ran.args
        late = ran.began > removed.get(ran.home, inf)
        if change and late and ran.code in (0, 5) and not _only_voted(story, ran):
            yield f"{ran.home} was removed, yet {ran.args} exited {ran.code}"


def _only_voted(story: Story, ran: Ran) -> bool:
    """A removed device keeps a vote that bars no one, unless the shares have been used since."""
    voted = ran.code == 5 and "remove" in ran.args
    if not voted or [line.get("barred") for line in ran.lines] != [False]:
        return False
    voter = story.homes[ran.home]
    return not any(
        other.args[0] == "recover"
        and other.code == 0
        and voter.first("removing") < other.began < other.t < ran.began
        and other.home in story.homes
        and story.homes[other.home].account == voter.account
        for other in story.all(Ran)
    )


def shut_out_at_once(story: Story) -> Iterator[str]:
    """Devices: a removal that has to wait bars its target at once, from reading and sending."""
    barred: dict[str, float] = {}
    for ran in story.all(Ran):
        asker = story.homes.get(ran.home)
        asked = ran.args[:2] == ["device", "remove"] and ran.code == 5
        if asked and asker and ran.t < asker.first("removing"):
            barred.setdefault(ran.args[2], ran.t)
            if [line.get("barred") for line in ran.lines] != [True]:
                yield f"{ran.home} asked for a removal at {ran.t:.2f}, and barred no one"
    for message in story.messages.values():
        since = barred.get(story.homes[message.sent.home].device, inf)
        if message.sent.t > since and message.stored_by < inf:
            yield f"{message} was stored, though its device was barred at {since:.2f}"
    for _, home, line in story.sightings():
        for message in story.known([line]):
            if message.sent.t > barred.get(home.device, inf):
                yield f"{home.name}, barred at {barred[home.device]:.2f}, showed {message}"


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
            if not status.get("key_check"):
                yield f"{name} at {poll.t:.2f} has no safe key"
            if status.get("barred_by"):
                yield f"{name} is barred at {poll.t:.2f}, which no live device asked for"
