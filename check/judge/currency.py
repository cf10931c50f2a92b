"""A device says that it is current only when it has all that was saved before it asked."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from check.judge.story import Home, Message, Story
from check.record import GLANCE, Printed, Read

OFFLINE_S = 2.0
"""How long `watch` has been behind when it says `offline`. It catches up from then or later."""
PRINT_S = 1.0
"""Allowed for a `released` line to reach the record."""


def _holds(home: Home) -> Iterator[tuple[str, float, float]]:
    """Each conversation that a stream called held, from when, and until when it still did."""
    for ended, printed in home.spans("awake", "asleep", "killed"):
        since: dict[str, float] = {}
        for t, line in ((p.t, p.line) for p in printed):
            if line.get("event") == "held":
                since.setdefault(line["chat"], t)
            elif line.get("event") == "released" and line["chat"] in since:
                yield line["chat"], since.pop(line["chat"]), t
        yield from ((chat, began, ended) for chat, began in since.items())


def _claims(story: Story, home: Home, printed: list[Printed]) -> Iterator[tuple[float, float, str]]:
    """When the stream's home was said to be current, as of when, and how."""
    since = inf
    for t, line in ((p.t, p.line) for p in printed):
        if line.get("event") == "offline":
            since = t - OFFLINE_S
        elif line.get("event") == "online":
            yield t, since, "`online`"
        elif line.get("event") == "ready":
            yield t, max((w for w in home.times("awake") if w <= t), default=inf), "`ready`"
    began = min((p.t for p in printed), default=inf)
    for ran in story.runs[home.name]:
        if ran.args == ["sync"] and ran.code == 0 and ran.began > began:
            yield ran.t, ran.began, "`sync`"


def streams_are_current_when_they_say(story: Story) -> Iterator[str]:
    """Current: each earlier message is shown by a `sync`'s end, or held by `ready` or `online`."""
    stored = [m for m in story.messages.values() if m.stored_by < inf and not story.undone(m)]
    chats = {line.get("text"): line.get("chat") for _, _, line in story.sightings()}
    for home in story.homes.values():
        holds = list(_holds(home))
        # A kill may cost a line, and the other two start the stream anew.
        for ended, printed in home.spans("killed", "rebuilt", "rewound"):
            first = min((p.t for p in printed if p.line.get("event") == "ready"), default=inf)
            until = min(ended, home.first("removing"))
            claims = [claim for claim in _claims(story, home, printed) if first < claim[0] < until]
            shown = {p.line.get("text"): p.t for p in reversed(printed)}
            for message in stored if claims else ():
                if message.sent.t > first and message.sent.home != home.name:
                    shown_t = shown.get(message.sent.text, inf)
                    for t, since, how in claims:
                        late = message.stored_by < since <= t < shown_t
                        chat = chats.get(message.sent.text)
                        held = late and any(c == chat and a <= t <= b for c, a, b in holds)
                        if late and (how == "`sync`" or not held) and story.may_read(home, message):
                            yield f"{how} on {home.name} at {t:.2f} came before {message}"


def held_is_not_current(story: Story) -> Iterator[str]:
    """Current: between `held` and `released`, no `sync` exits 0, and no `status` says `current`."""
    for home in story.homes.values():
        holds = list(_holds(home))
        for ran in story.runs[home.name] if holds else ():
            synced = ran.args == ["sync"] and ran.code == 0
            current = ran.args == ["status"] and any(line["current"] for line in ran.lines)
            for chat, began, ended in holds:
                own = synced and ran.began < began <= ran.t < ended
                if own or (current and began < ran.began and ran.t + PRINT_S < ended):
                    yield f"{ran.args} on {home.name} was current at {ran.t:.2f}, with {chat} held"


def status_is_current_when_it_says(story: Story) -> Iterator[str]:
    """Current: after `status` says so, the device holds each conversation up to that moment."""
    places = {line.get("text"): line["seq"] for _, _, line in story.sightings()}
    stored: dict[str, list[Message]] = defaultdict(list)
    for message in story.messages.values():
        stored[message.sent.chat].append(message)
    for read in story.all(Read):
        if read.current_at is None:
            continue
        home, held = story.homes[read.home], {line.get("text") for line in read.lines}
        start = min(line["seq"] for line in read.lines) if len(read.lines) >= GLANCE else -inf
        for message in stored[read.chat]:
            text = message.sent.text
            owed = message.stored_by < read.current_at and places.get(text, inf) > start
            if (
                owed
                and text not in held
                and not story.undone(message)
                and story.may_read(home, message)
            ):
                yield f"{home.name} was current at {read.current_at:.2f} without {message}"
