#!/usr/bin/env python3
"""Plays seeded stories with a released program, upgrades, plays on, and compares every device.

It exits 0 only if old, rebuilt and new devices all show what people had decided and written.
"""

import argparse
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from old_story import Story
from rig import NODES, Rig, is_spoken_to, release_of

STEPS_BEFORE, STEPS_LOST, STEPS_AFTER = 22, 4, 6
REMOVED = 3


def living(story: Story) -> list[str]:
    return [device for devices in story.devices.values() for device in devices]


def lose_some(story: Story) -> None:
    """Restores a backup that lacks some messages, and some changes of members if those are facts."""
    story.rig.operate("backup", str(story.rig.backup)).check_returncode()
    story.told.append("backup")
    since = len(story.told)
    unpassed = [(message, dict(message.stale)) for message in story.messages]
    has_facts = release_of(story.rig.program) >= (0, 4, 0)
    for _ in range(STEPS_LOST):
        story.random.choice([story.say, story.change_group if has_facts else story.say])()
    for message in story.messages:
        message.is_lost = message.changed_at > since
    # What was passed on to a returning member is lost too, and only a member gets it again.
    for message, stale in unpassed:
        members = story.groups.get(message.chat, message.readers)
        message.stale |= {reader: text for reader, text in stale.items() if reader not in members}
    story.rig.restore()
    story.told.append("restore")
    story.is_restored = True
    for device in story.random.sample(living(story), 2):
        story.run(device, "sync")


def upgrade(story: Story, new: Path) -> None:
    story.told.append("upgrade")
    story.rig.stop(*NODES)
    story.rig.program = new
    story.passes_changes_on = True
    story.rig.start(*NODES)
    story.rig.settle()


def update(story: Story, devices: list[str]) -> None:
    """Gives devices the new program. Some are killed while they first open their homes."""
    for device in devices:
        story.programs[device] = story.rig.program
        story.told.append(f"{device} is updated")
        if story.random.random() < 0.3:
            story.told.append(f"{device} is killed")
            with story.home(device).spawn("sync") as process:
                time.sleep(story.random.uniform(0, 0.06))
                process.kill()


def connect_all(story: Story) -> None:
    for device in living(story) * 2:
        story.run(device, "sync")


def compare(story: Story) -> None:
    admins: dict[str, set[str]] = {}
    for person, devices in story.devices.items():
        for device in devices:
            home = story.home(device)
            rows = {row["chat"]: row for row in home.run("chats")}
            for chat, members in story.groups.items():
                is_in = chat in rows and not rows[chat]["left"]
                assert is_in == (person in members), f"{device} is in {chat}: {is_in}"
                if is_in:
                    listed = rows[chat]["members"]
                    names = {member["name"] for member in listed}
                    assert names == members, f"{device} lists {names} for {members} in {chat}"
                    posts = {member["name"] for member in listed if member["admin"]}
                    assert posts == admins.setdefault(chat, posts), f"{device}'s admins: {posts}"
            lines = [line for chat in rows for line in home.run("history", chat)]
            shown = {line["id"]: line.get("text") for line in lines}
            assert len(shown) == len(lines), f"{device} shows a message twice"
            for message in story.messages:
                if person not in message.readers:
                    assert message.id not in shown, f"{device} reads {message}"
                elif not message.is_lost:
                    texts = [message.text, message.stale.get(person, message.text)]
                    text = shown.get(message.id, "nothing")
                    assert text in texts, f"{device} shows {text} for {message}"


def play(story: Story, new: Path, is_restored: bool) -> None:
    is_live = is_spoken_to(story.rig.program)
    story.passes_changes_on = release_of(story.rig.program) >= (0, 4, 0)
    story.play(STEPS_BEFORE)
    if is_restored:
        lose_some(story)
    upgrade(story, new)
    # The devices of a release that can be upgraded while it serves go on for a while.
    late = story.random.sample(living(story), 3) if is_live else []
    update(story, [device for device in story.programs if device not in late])
    if is_restored:
        connect_all(story)
    story.play(STEPS_AFTER)
    story.told.append("cluster upgrade")
    story.rig.activate()
    story.play(STEPS_AFTER)
    update(story, late)
    for chat, members in story.groups.items():
        for member in sorted(members):
            story.send(member, chat, members)
    connect_all(story)
    compare(story)
    for device in story.removed:
        assert not any("text" in line for line in story.run(device, "sync", codes=(REMOVED,)))
    story.told.append("rebuild")
    for device in living(story):
        shutil.rmtree(story.rig.root / device / "cache")
    connect_all(story)
    compare(story)


def holds(args: argparse.Namespace, seed: int) -> bool:
    """A story that fails keeps its folder, with its steps in `story.txt`."""
    root = Path(tempfile.mkdtemp(prefix=f"story-{seed}-"))
    with closing(Rig(args.old.resolve(), root, shards=3)) as rig:
        rig.start(*NODES)
        rig.settle()
        story = Story(rig, seed)
        try:
            play(story, args.new.resolve(), is_restored=seed % 3 == 0)
        except (AssertionError, RuntimeError, TimeoutError) as failure:
            (root / "story.txt").write_text("\n".join(story.told) + "\n")
            print(f"{root}: {failure}", flush=True)
            return False
    shutil.rmtree(root)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="a released program")
    parser.add_argument("new", type=Path)
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    with ThreadPoolExecutor(args.jobs) as pool:
        held = sum(pool.map(partial(holds, args), range(args.first, args.first + args.count)))
    print(f"{held} of {args.count} stories agree.")
    sys.exit(held != args.count)


if __name__ == "__main__":
    main()
