#!/usr/bin/env python3
"""Has a released program write the data that `crates/cli/tests/binary/released.rs` opens.

Run it once for each release: scripts/write_fixture.py PROGRAM
"""

import json
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from rig import NODES, Home, Line, Rig, wait_until

FIXTURES = Path(__file__).resolve().parent.parent / "crates/cli/tests/released"
PEOPLE = ["ada", "bob", "cy", "dee", "eve", "fay"]
NEVER_MS = 86_400_000


class Story:
    def __init__(self, rig: Rig, release: str) -> None:
        self.rig = rig
        # 0.2.0 had no follower, bars, drafts or unsent texts.
        self.is_early = release == "0.2.0"
        # 0.5.0 came to keep an undoing that awaits a removal, and to say what a follower saw.
        self.is_late = [int(part) for part in release.split(".")] >= [0, 5]
        self.shares = {name: rig.join(name, "signup", name)["shares"] for name in PEOPLE}
        self.groups: dict[str, str] = {}
        self.count = 0

    def say(self, chat: str, *homes: str) -> None:
        for home in homes:
            self.count += 1
            text = f"{home} to {chat}, № {self.count}"
            self.rig.home(home).run("sync")
            self.rig.home(home).run("send", self.groups.get(chat, chat), text)

    def create(self, home: str, title: str, *people: str) -> None:
        self.groups[title] = self.rig.home(home).run("group", "create", title, *people)[-1]["chat"]

    def change(self, home: str, verb: str, title: str, *people: str) -> None:
        self.rig.home(home).run("sync")
        args = ("group", verb, self.groups[title], *people)
        if self.rig.home(home).run(*args, codes=(0, 5))[-1].get("status") == "pending":
            self.rig.home(home).run("shares", "use", stdin="\n".join(self.shares[home][:2]))
            self.rig.home(home).run(*args)

    def link(self, name: str, label: str, *signers: str) -> None:
        code = self.rig.join(label, "link", name, "--no-wait")["code"]
        line = self.rig.home(signers[0]).run("device", "approve", code, codes=(0, 5))[-1]
        if line["status"] == "pending":
            self.rig.home(signers[1]).run("proposal", "sign", line["proposal"])
        self.rig.home(label).run("sync")

    def begin(self) -> None:
        self.say("@bob", "ada", "eve")
        self.say("@ada", "bob")
        self.create("ada", "garden", "@bob", "@cy", "@dee")
        self.say("garden", "ada", "bob", "cy", "dee")
        self.change("ada", "remove", "garden", "@dee")
        self.say("garden", "bob")
        self.create("dee", "choir", "@bob", "@cy", "@ada")
        self.say("choir", "dee", "bob", "cy")
        self.link("ada", "ada-old", "ada")
        self.say("garden", "ada-old")
        self.rig.home("ada").run("device", "remove", "ada-old")
        self.rig.home("ada").run("contact", "add", "bob")
        self.rig.home("ada").run("shares", "entrust", "bob", stdin=self.shares["ada"][0])

    def go_on(self) -> None:
        home = self.rig.home
        self.change("cy", "leave", "garden")
        self.say("garden", "bob")
        self.change("ada", "add", "garden", "@fay", "@cy")
        self.say("garden", "fay", "cy", "ada")
        # The admin leaves, and its successor acts.
        self.change("dee", "leave", "choir")
        self.say("choir", "cy")
        self.change("bob", "remove", "choir", "@cy")
        self.say("choir", "ada", "bob")
        # The admin leaves, and no one has written since.
        self.create("cy", "quiet", "@ada", "@bob")
        self.say("quiet", "cy", "bob")
        self.change("cy", "leave", "quiet")
        sent = home("ada").run("send", "@bob", "a typo")[-1]["id"]
        home("ada").run("edit", "@bob", sent, "no typo")
        home("bob").run("sync")
        home("bob").run("react", "@ada", sent, "🏮")
        home("bob").run("reply", "@ada", sent, "a reply")
        home("bob").run("block", "eve")
        home("bob").run("rotate")
        self.link("cy", "cy-2", "cy")
        self.link("cy", "cy-3", "cy", "cy-2")
        policy = home("cy").run("policy", "set", "--grant", "2", "--revoke", "2", codes=(0, 5))[-1]
        if policy["status"] == "pending":
            home("cy-2").run("proposal", "sign", policy["proposal"])
        if self.is_late:
            self.store_more()
        undo = ["--undo-hours", "1"] if self.is_late else []
        home("cy").run("device", "remove", "cy-3", *undo, codes=(5,))
        if not self.is_early:
            for label in ["fay-2", "fay-3", "fay-4"]:
                self.link("fay", label, "fay", "fay-2")
            home("fay").run("device", "remove", "fay-3", "fay-4", codes=(5,))

    def store_more(self) -> None:
        """A thief's setting, a file, a send under a key, and an account that was closed."""
        home = self.rig.home
        home("cy-3").run("sync")
        home("cy-3").run("mute", self.groups["garden"])
        path = self.rig.root / "seeds.txt"
        path.write_text("marigold, sweet pea\n" * 500)
        home("ada").run("send", self.groups["garden"], "--file", str(path), "the order")
        home("ada").run("send", "@bob", "under a key", "--key", "first")
        self.rig.join("gus", "signup", "gus")
        self.rig.operate("account", "close", "gus", "--yes").check_returncode()

    def end_offline(self) -> None:
        if not self.is_early:
            with self.rig.home("ada").page() as run:
                draft = {"text": "half a thought", "reply_to": None, "edit": None}
                run({"keep_draft": {"chat": self.groups["garden"], "draft": draft}})
                run({"queue": {"id": "07" * 16, "chat": self.groups["garden"], "text": "unsent"}})
            assert len(self.rig.home("ada").run("unsent")) == 1


def views(home: Home) -> list[Line]:
    """What the home shows, by the commands that show it."""
    home.run("sync")
    commands = [["chats"], ["contact", "list"], ["device", "list"], ["proposal", "list"]]
    commands += [["shares", "held"]]
    for chat in home.run("chats"):
        commands += [["history", chat["chat"]]]
        commands += [["group", "log", chat["chat"]]] if chat["group"] else []
    shown = [(args, home.run(*args, codes=(0, 2))) for args in commands]
    return [{"home": home.folder.name, "args": args, "lines": it} for args, it in shown if it]


def write(program: Path, release: str, root: Path) -> None:
    with closing(Rig(program, root, shards=4)) as rig:
        # n1 ends with all in its state, n2 with half, and n3 with all in its log alone.
        for node, flush_ms in zip(NODES, [100, 100, NEVER_MS], strict=True):
            rig.tune(node, flush_every_ms=flush_ms)
        rig.start(*NODES)
        rig.settle()
        story = Story(rig, release)
        if not story.is_early:
            rig.follow()
        story.begin()
        rig.kill("n2")
        rig.tune("n2", flush_every_ms=NEVER_MS)
        rig.start("n2")
        rig.settle()
        story.go_on()
        shown = [view for name in PEOPLE for view in views(rig.home(name))]
        if story.is_early:
            rig.operate("backup", str(rig.backup)).check_returncode()
        else:
            rig.follow()
        if story.is_late:
            copy = rig.operate("copy-backup", str(rig.backup), str(rig.cluster / "backup-cold"))
            copy.check_returncode()
        if release == "0.5.0":
            # The follower sees the cluster stop, and the copy does not.
            rig.kill(*NODES)
            manifest = rig.backup / "backup.json"
            wait_until("the follower sees the stop", lambda: "is_followed" in manifest.read_text())
        rig.kill(*rig.processes)
        story.end_offline()
        for node in NODES:
            rig.tune(node)
    expected = {"shares": story.shares, "groups": story.groups, "views": shown}
    (root / "expected.json").write_text(json.dumps(expected))


def main() -> None:
    program = Path(sys.argv[1]).resolve()
    release = subprocess.check_output([program, "--version"], text=True).split()[-1]
    archive = FIXTURES / f"{release}.tar.xz"
    if archive.exists():
        sys.exit(f"{archive} exists, and must stay as it is")
    with tempfile.TemporaryDirectory() as root:
        write(program, release, Path(root))
        left_out = [f"--exclude={name}" for name in ["spare-*", "node.log", "*.out", "owner"]]
        tar = ["tar", *left_out, "--numeric-owner", "-cJf", str(archive), "-C", root, "."]
        subprocess.run(tar, check=True)


if __name__ == "__main__":
    main()
