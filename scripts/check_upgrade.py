#!/usr/bin/env python3
"""Upgrades a loaded cluster, its homes and its backup, with kills on the way.

It exits 0 only if every message that was confirmed is still shown, once and in order, and is in
a restore from the backup. A release whose protocol is still spoken is upgraded while it serves,
is gone back to, and keeps some devices to the end. An earlier one is upgraded with a stop.
"""

import argparse
import json
import random
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from rig import ENV, NODES, Home, Rig, is_spoken_to, release_of, wait_until

TALKERS = ["ada", "bob", "cy"]
# One sleeps through it all, and one is removed from the group before the upgrade.
SLEEPER, REMOVED = "dee", "eve"
WINDOW = 16
SENDS_PER_STEP = 200
KILLS = 5


class Upgrade:
    def __init__(self, rig: Rig, has_follower: bool) -> None:
        self.rig = rig
        self.followers = ["backup"] if has_follower else []
        rig.start(*NODES)
        rig.settle()
        self.follow()
        if has_follower and release_of(rig.program) >= (0, 6, 0):
            # `dev` keeps the ledger in a folder of its own, and a real cluster in its follower's.
            rig.operate("ledger", str(rig.backup)).check_returncode()
        people = [*TALKERS, SLEEPER, REMOVED]
        self.shares = {name: rig.join(name, "signup", name)["shares"] for name in people}
        others = [f"@{name}" for name in people[1:]]
        self.chat = rig.home("ada").run("group", "create", "all", *others)[-1]["chat"]
        rig.home("ada").run("group", "remove", self.chat, f"@{REMOVED}")
        self.begun = dict.fromkeys(TALKERS, 0)
        self.saved: dict[str, list[int]] = {name: [] for name in TALKERS}
        self.failed: list[str] = []

    def follow(self) -> None:
        if self.followers:
            self.rig.follow()

    def talk(self, name: str, sender: subprocess.Popen[str]) -> None:
        assert sender.stdin and sender.stdout
        answered = self.begun[name]
        with suppress(BrokenPipeError), sender:
            while True:
                while self.begun[name] < answered + WINDOW:
                    self.begun[name] += 1
                    print(self.begun[name], file=sender.stdin, flush=True)
                if not (line := sender.stdout.readline()).endswith("\n"):
                    return
                if "event" not in (answer := json.loads(line)):
                    answered += 1
                    if answer["status"] == "saved":
                        self.saved[name].append(answered)
                    else:
                        self.failed.append(line)

    @contextmanager
    def load(self) -> Iterator[None]:
        """Has every talker send without a pause, and kills them at the end."""
        args = ["send", self.chat, "--lines", "--timeout", "100"]
        senders = {name: self.rig.home(name).spawn(*args) for name in TALKERS}
        threads = [threading.Thread(target=self.talk, args=pair) for pair in senders.items()]
        for thread in threads:
            thread.start()
        try:
            self.await_more()
            yield
        finally:
            for sender, thread in zip(senders.values(), threads, strict=True):
                sender.kill()
                thread.join()

    def await_more(self) -> None:
        goals = [(saved, len(saved) + SENDS_PER_STEP) for saved in self.saved.values()]
        wait_until("more is saved", lambda: all(len(saved) >= goal for saved, goal in goals))

    def kill_each_in_turn(self) -> None:
        for node in NODES:
            self.rig.kill(node, *self.followers)
            self.await_more()
            self.rig.start(node)
            self.rig.settle()
            self.follow()

    def start_with_kills(self) -> None:
        """Each first start of the new program is killed at a random moment."""
        rig = self.rig
        for attempt in range(1, KILLS + 1):
            rig.start(*NODES)
            syncing = [rig.home(name).spawn("sync") for name in TALKERS]
            time.sleep(random.uniform(0, 0.02 * 2**attempt))
            rig.kill(*NODES)
            for process in syncing:
                process.kill()
                process.communicate()
        rig.start(*NODES)
        rig.settle()
        self.follow()

    def replace(self, node: str, program: Path) -> None:
        self.rig.stop(node)
        self.await_more()
        self.rig.programs[node] = program
        self.rig.start(node)
        self.rig.settle()
        self.await_more()

    def roll(self, old: Path, new: Path) -> None:
        """Follows the manual while the cluster serves, with kills at each mix, and goes back once."""
        for node in NODES:
            self.replace(node, new)
            self.kill_each_in_turn()
        for program in [new, old, new]:
            for node in NODES:
                if self.rig.programs[node] != program:
                    self.replace(node, program)
            self.rig.stop(*self.followers)
            self.rig.programs["backup"] = program
            self.follow()
        self.rig.programs["operator"] = new
        self.rig.activate()
        self.kill_each_in_turn()

    def use_old_device(self, old: Path) -> None:
        """It changes its account and a group, and a new device takes both up."""
        rig = self.rig
        home = Home(old, rig.root / SLEEPER)
        self.check_history(home)
        code = rig.join("linked", "link", SLEEPER, "--no-wait")["code"]
        home.run("device", "approve", code)
        chat = home.run("group", "create", "later", "@ada", "@bob")[-1]["chat"]
        home.run("group", "remove", chat, "@bob")
        home.run("send", chat, "from the old program")
        for name, reads in [("linked", True), ("ada", True), ("bob", False)]:
            texts = [line["text"] for line in rig.home(name).run("history", chat)]
            assert texts == ["from the old program"] * reads, (name, texts)
        assert home.run("device", "remove", "linked")[-1]["status"] == "confirmed"
        rig.home("linked").run("send", chat, "removed", codes=(3,))

    def check_refusals(self, old: Path) -> None:
        self.follow()
        self.rig.kill("n1")
        commands = [["node", "run", "--dir", str(self.rig.cluster / "n1")]]
        commands += [["cluster", "verify", str(self.rig.backup)] for _ in self.followers]
        for args in commands:
            ran = run_old(old, *args)
            assert ran.returncode == 1 and "upgrade" in ran.stderr, ran
        self.rig.start("n1")
        self.rig.settle()

    def check_history(self, home: Home) -> None:
        home.run("sync", "--timeout", "100")
        history = home.run("history", self.chat)
        for name, saved in self.saved.items():
            shown = [int(line["text"]) for line in history if line["from"] == name]
            assert shown == sorted(set(shown)), f"{home.folder.name}: {name}'s are out of order"
            assert not (lost := set(saved) - set(shown)), f"{home.folder.name} lacks {name} {lost}"


def run_old(old: Path, *args: str) -> subprocess.CompletedProcess[str]:
    argv = [str(old), *args]
    return subprocess.run(argv, capture_output=True, text=True, check=False, timeout=60, env=ENV)


def check(old: Path, new: Path, root: Path, has_follower: bool) -> None:
    is_live = is_spoken_to(old)
    with closing(Rig(old, root, shards=8)) as rig:
        for node in NODES:
            rig.tune(node, flush_every_ms=1_000)
        run = Upgrade(rig, has_follower)
        with run.load():
            if is_live:
                run.roll(old, new)
            else:
                run.kill_each_in_turn()
                rig.kill(*rig.processes)
        before = sum(map(len, run.saved.values()))
        rig.program = new
        if is_live:
            run.use_old_device(old)
        else:
            run.start_with_kills()
            cluster = ["--cluster", str(rig.cluster / "cluster.json")]
            home = ["--home", str(root / "refused")]
            # 0.2.0 takes any refusal of its protocol for an outage.
            if release_of(old) >= (0, 3, 0):
                ran = run_old(old, *home, "signup", "refused", *cluster)
                assert ran.returncode != 0 and re.search("(?i)upgrade|update", ran.stderr), ran
            rig.activate()
        with run.load():
            run.kill_each_in_turn()
            run.check_refusals(old)
        assert not run.failed, run.failed[:3]
        for name in [*TALKERS, SLEEPER]:
            run.check_history(rig.home(name))
        assert not any("text" in line for line in rig.home(REMOVED).run("sync"))
        if has_follower:
            rig.follow()
            rig.restore()
            rig.join("recovered", "recover", stdin="\n".join(run.shares["bob"]))
            run.check_history(rig.home("recovered"))
        after = sum(map(len, run.saved.values())) - before
        print(f"Nothing was lost of {before} messages before the upgrade, and {after} after it.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="a released program")
    parser.add_argument("new", type=Path)
    parser.add_argument("--no-follower", action="store_true", help="take no backup")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        check(args.old.resolve(), args.new.resolve(), Path(folder), not args.no_follower)
