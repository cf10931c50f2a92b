"""What devices show: the right thing, once, in order, and all of it."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from check.judge.story import Home, Message, Story
from check.record import Line, Ran, Read, Restored, Stage

DRIFT_S = 3.0
"""The 2 s by which a node may differ from most, and 1 s for the checking machine's own clock."""


def shown_as_sent(story: Story) -> Iterator[str]:
    """P5: each message shown is readable, with the text, sender and id that it was sent with."""
    for _, home, line in story.sightings():
        message = story.messages.get(line.get("text", ""))
        if not message:
            yield f"{home.name} showed what no one sent: {str(line)[:300]}"
            continue
        sender = story.homes[message.sent.home]
        ids = {a.line["id"] for a in message.answers if a.line["status"] == "saved"}
        wrong_id = ids and line["id"] not in ids
        if wrong_id or (line["from"], line["device"]) != (sender.account, sender.device):
            yield f"{home.name} showed {message} as {line}"


def one_order_for_all(story: Story) -> Iterator[str]:
    """P4, P12: all devices give a message one place, and a place one message."""
    places: dict[str, tuple[str, int]] = {}
    holders: dict[tuple[str, int], str] = {}
    for _, home, line in story.sightings():
        if "text" in line:
            text, place = line["text"], (line["chat"], line["seq"])
            if places.setdefault(text, place) != place:
                yield f"{home.name} has {text[:20]!r} at {place}; it was at {places[text]}"
            elif holders.setdefault(place, text) != text:
                yield f"{home.name} has {text[:20]!r} at {place}, as was {holders[place][:20]!r}"
    views: dict[tuple[str, str], Read] = {}
    for read in story.all(Read):
        if read.final:
            other = views.setdefault((story.homes[read.home].account, read.chat), read)
            if _lasting(story, other) != _lasting(story, read):
                yield f"{read.home} and {other.home} end with different histories of {read.chat}"


def _lasting(story: Story, read: Read) -> list[Line]:
    undone = {message.sent.text for message in story.known(read.lines) if story.undone(message)}
    return [line for line in read.lines if line.get("text") not in undone]


def places_rise_after_a_restore(story: Story) -> Iterator[str]:
    """Restores: a later message has a `seq` above 2^32."""
    restored = min((restore.t for restore in story.all(Restored)), default=inf)
    for _, home, line in story.sightings():
        for message in story.known([line]):
            if message.sent.t > restored and line["seq"] <= 2**32:
                yield f"{home.name} has {message} at {line['seq']}"


def dated_by_most_clocks(story: Story) -> Iterator[str]:
    """Clocks: a message is dated between its sending and its saving, whatever a few nodes think."""
    for _, home, line in story.sightings():
        for message in story.known([line]):
            if not message.sent.t - DRIFT_S < line["at_ms"] / 1000 < message.stored_by + DRIFT_S:
                yield f"{home.name} dates {message} at {line['at_ms']} ms"


def _listings(story: Story) -> Iterator[tuple[str, list[Message]]]:
    """Each history, and each home's stream. A home that is put back may repeat itself."""
    for read in story.all(Read):
        yield f"the history on {read.home}", story.known(read.lines)
    for home in story.homes.values():
        for _, printed in home.spans("rewound"):
            yield f"the stream on {home.name}", story.known(p.line for p in printed)


def at_most_once(story: Story) -> Iterator[str]:
    """P8: no history or stream has a message twice."""
    for where, messages in _listings(story):
        counts = Counter(message.sent.text for message in messages)
        for text, count in counts.items():
            if count > 1:
                yield f"{where} has {story.messages[text]} {count} times"


def in_send_order(story: Story) -> Iterator[str]:
    """P8: a device's messages show in order: always in one chat, and across chats once saved."""
    for where, messages in _listings(story):
        latest: dict[str, Message] = {}
        latest_in_chat: dict[tuple[str, str], Message] = {}
        for message in messages:
            home, key = message.sent.home, (message.sent.home, message.sent.chat)
            near, far = latest_in_chat.get(key, message), latest.get(home, message)
            if near.number > message.number:
                yield f"{where} has {message} after {near}"
            elif far.sent.t > message.saved_at:
                yield f"{where} has {message} after {far}, of another chat"
            latest_in_chat[key] = max(near, message, key=lambda m: m.number)
            latest[home] = max(far, message, key=lambda m: m.number)


def _missed(story: Story, *breaks: Stage) -> Iterator[tuple[Home, float, float, list[Message]]]:
    """Each piece of a home's stream: when it was ready and ended, and what it never showed."""
    stored: dict[tuple[str, str], list[Message]] = defaultdict(list)
    for message in story.messages.values():
        if message.stored_by < inf:
            stored[message.sent.home, message.sent.chat].append(message)
    finished = {read.home: read.t for read in story.all(Read) if read.final}
    for home in story.homes.values():
        for ended, printed in home.spans(*breaks):
            ready = min((p.t for p in printed if p.line.get("event") == "ready"), default=inf)
            shown = story.known(p.line for p in printed)
            numbers = {message.number for message in shown}
            # A stream that was cut short owes only what came before something that it showed.
            reached = {(m.sent.home, m.sent.chat): m.number for m in shown}
            whole = finished.get(home.name, inf) < ended
            missed = []
            for sender, chat in stored if whole else reached:
                limit = inf if whole else reached[sender, chat]
                for m in stored[sender, chat] if sender != home.name else ():
                    owed = m.sent.t > ready and m.number < limit and m.number not in numbers
                    if owed and story.may_read(home, m):
                        missed.append(m)
            yield home, ready, ended, missed


def streams_miss_nothing(story: Story) -> Iterator[str]:
    """The main job, P9: once `watch` is ready, the home is shown every later message for it."""
    for home, _, _, missed in _missed(story, "killed", "rebuilt", "rewound"):
        for message in missed:
            yield f"the stream on {home.name} never showed {message}"


def a_kill_costs_one_line(story: Story) -> Iterator[str]:
    """Commands: a killed `watch` leaves out one message at most, and the next shows the rest."""
    for home, ready, ended, missed in _missed(story, "rebuilt", "rewound"):
        # Every run ends by killing all devices, which then run no more.
        woke = max(home.times("awake"), default=0)
        kills = sum(ready < t < min(ended, woke) for t in home.times("killed"))
        if len(missed) > kills:
            yield f"{kills} kills on {home.name} cost {len(missed)} messages, from {missed[0]}"


def history_is_not_news(story: Story) -> Iterator[str]:
    """Commands: no stream shows what was saved before its home was linked, recovered or rebuilt."""
    born: dict[str, float] = {}
    for ran in story.all(Ran):
        if ran.args[0] in ("link", "recover"):
            born.setdefault(ran.home, ran.began)
    for home in story.homes.values():
        starts = [born.get(home.name, 0), *home.times("rebuilt")]
        for printed in home.printed:
            for message in story.known([printed.line]):
                if any(message.stored_by < start < printed.t for start in starts):
                    yield f"{home.name} showed {message} as new at {printed.t:.2f}"
