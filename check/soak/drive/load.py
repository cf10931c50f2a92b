"""The steady, uneven load: what each device does by itself, until it is retired."""

from __future__ import annotations

import random
import signal
import time

from check.soak.drive import files, signals
from check.soak.drive.home import Home
from check.soak.drive.world import World

RATES = [0.3, 0.3, 1, 1, 2, 3, 6, 12]  # messages a second of one device
EMOJI = ["👍", "🏮", "🎉", "❤"]


def begin(world: World, home: Home) -> None:
    if home.role == "staged":
        return
    jobs = [visit] if home.role == "visitor" else [watch, talk, errands]
    jobs += [replay, talk] if home.role == "bot" else []
    dice = [world.dice(home.name, n) for n in range(len(jobs))]
    home.loops = [world.spawn(job, world, home, die) for job, die in zip(jobs, dice, strict=True)]


def stay(home: Home, secs: float) -> bool:
    """Waits, and says whether this home's processes may go on afterwards."""
    deadline = time.monotonic() + secs
    while not home.gate.wanted and not home.retired.is_set():
        if (left := deadline - time.monotonic()) <= 0:
            return True
        time.sleep(min(left, 0.1))
    return False


def pick_chat(world: World, home: Home, dice: random.Random) -> str:
    """Mostly a few favourites, and now and then a group that the account is not in any more."""
    known = [group for group in world.groups if home.account in group.invited]
    if dice.random() < 0.05:
        return dice.choice(known).id
    names = list(world.people)
    at = names.index(home.account)
    chats = [group.id for group in known if home.account in group.members][::-1]
    chats[1:1] = [f"@{names[(at + step) % len(names)]}" for step in (1, -1)]
    chats.append(f"@{home.account}")
    return dice.choices(chats, [1 / (2 + rank) for rank in range(len(chats))])[0]


def watch(world: World, home: Home, dice: random.Random) -> None:
    while not home.retired.is_set():
        with home.gate.shared():
            process = home.start("watch")
            while stay(home, 0.1) and not process.ended.is_set():
                pass
            process.tell(dice.choice([signal.SIGTERM, signal.SIGINT]))
            process.wait()
        home.retired.wait(0.3)


def replay(world: World, home: Home, dice: random.Random) -> None:
    """A bot: it keeps its own position, and is killed again and again."""
    while not home.retired.is_set():
        with home.gate.shared():
            process = home.start("watch", "--after", home.position, after=home.position)
            stay(home, dice.choice([0.05, 1, 3, 8]))
            process.tell(signal.SIGKILL if "kill_client" in world.faults else signal.SIGTERM)
            for row in process.wait().lines:
                home.position = row.get("position", home.position)
        home.retired.wait(dice.uniform(0, 2))


def talk(world: World, home: Home, dice: random.Random) -> None:
    rate = dice.choice(RATES)
    while not home.retired.is_set():
        chat, texts = pick_chat(world, home, dice), list[str]()
        with home.gate.shared():
            process = home.start("send", chat, "--lines", chat=chat, timeout=dice.choice([3, 10]))
            until = time.monotonic() + dice.uniform(1, 8)
            while stay(home, min(3, dice.expovariate(rate))) and not process.ended.is_set():
                burst = dice.randint(10, 60) if dice.random() < 0.015 else 1
                texts += (lines := [world.text() for _ in range(burst)])
                process.feed(*lines)
                if time.monotonic() > until:
                    break
            rows = process.wait().lines
        for text, row in list(zip(texts, rows, strict=False))[-2:]:
            if row.get("status") == "saved":
                world.people[home.account].recent.append((chat, row["id"], text))


def visit(world: World, home: Home, dice: random.Random) -> None:
    """A device that looks in and leaves. One in three sleeps for long."""
    pause = dice.choice([3, 6, 40])
    while not home.retired.wait(dice.uniform(0.2, pause)):
        if dice.random() < 0.4:
            home.send(pick_chat(world, home, dice), world.text(), world.text(), timeout=3)
        if dice.random() < 0.3:
            errand(world, home, dice)
        with home.reading, home.gate.shared():
            process = home.start("sync", timeout=dice.choice([3, 10]))
            if "kill_client" in world.faults and dice.random() < 0.15:
                process.ended.wait(dice.uniform(0.02, 0.2))
                process.tell(dice.choice([signal.SIGKILL, signal.SIGTERM]))
            process.wait()


def errands(world: World, home: Home, dice: random.Random) -> None:
    while not home.retired.wait(dice.uniform(0.2, 3)):
        errand(world, home, dice)


def errand(world: World, home: Home, dice: random.Random) -> None:
    chat, roll = pick_chat(world, home, dice), dice.random()
    if "files" in world.faults and dice.random() < 0.12:
        files.errand(world, home, chat, dice)
    if "signals" in world.faults and dice.random() < 0.3:
        signals.errand(world, home, chat, dice)
    if roll < 0.25:
        keyed_send(world, home, chat, dice)
    elif roll < 0.45:
        last = dice.choice([5, 30])
        home.run("history", chat, "--last", str(last), chat=chat, last=last, timeout=3)
    elif roll < 0.52:
        home.run("status", timeout=3)
    elif roll < 0.57:
        home.run("read", chat, timeout=3)
    elif roll < 0.59:
        edges = [world.text().ljust(size, "x") for size in (65_400, 65_537)]
        home.send(chat, *edges, world.text() + "\udcff", world.text(), too_bad=[1, 2])
    else:
        annotate(world, home, dice)


def keyed_send(world: World, home: Home, chat: str, dice: random.Random) -> None:
    """A new keyed send, repeated if it is not saved, or else an old one once more."""
    if home.keyed and dice.random() < 0.4:
        chat, key, text = dice.choice(home.keyed)
    else:
        text = world.text() + "\nand a second line"
        home.keyed.append((chat, key := f"key{len(home.keyed)}", text))
    for _ in range(3):
        if home.send_keyed(chat, key, text, timeout=3).code == 0 or home.retired.is_set():
            break


def annotate(world: World, home: Home, dice: random.Random) -> None:
    """Edits, deletes, reacts to, replies to or searches for a recent message."""
    verb = dice.choice(["edit", "edit", "delete", "react", "react", "reply", "search"])
    own = dice.random() < (0.9 if verb in ("edit", "delete") else 0.3)
    author = world.people[home.account if own else dice.choice(list(world.people))]
    if not (recent := list(author.recent)):
        return
    chat, target, original = dice.choice(recent)
    if chat.startswith("@") and author.name != home.account:
        if chat != f"@{home.account}":
            return
        chat = f"@{author.name}"
    if verb == "search":
        word = original.split()[1]
        home.run("search", word.upper(), word=word, timeout=3)
        return
    text = {"delete": "", "react": dice.choice(EMOJI)}.get(verb, world.text())
    extra = [text] if text else []
    home.run(verb, chat, target, *extra, chat=chat, target=target, text=text, timeout=3)
