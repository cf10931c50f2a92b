"""What devices show: the right thing, once, in order, and all of it."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from check.judge.story import Message, Story
from check.record import Read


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
            if other.lines != read.lines:
                yield f"{read.home} and {other.home} end with different histories of {read.chat}"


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


def streams_miss_nothing(story: Story) -> Iterator[str]:
    """The main job, P9: once `watch` is ready, the home is shown every later message for it."""
    stored: dict[tuple[str, str], list[Message]] = defaultdict(list)
    for message in story.messages.values():
        if message.stored_by < inf:
            stored[message.sent.home, message.sent.chat].append(message)
    finished = {read.home: read.t for read in story.all(Read) if read.final}
    for home in story.homes.values():
        for ended, printed in home.spans("killed", "rebuilt", "rewound"):
            ready = min((p.t for p in printed if p.line.get("event") == "ready"), default=inf)
            shown = story.known(p.line for p in printed)
            numbers = {message.number for message in shown}
            # A stream that was cut short owes only what came before something that it showed.
            reached = {(m.sent.home, m.sent.chat): m.number for m in shown}
            whole = finished.get(home.name, inf) < ended
            for (sender, chat), messages in stored.items():
                limit = inf if whole else reached.get((sender, chat), -1)
                for m in messages if sender != home.name else ():
                    owed = m.sent.t > ready and m.number < limit and m.number not in numbers
                    if owed and story.may_read(home, m):
                        yield f"the stream on {home.name} never showed {m}"
