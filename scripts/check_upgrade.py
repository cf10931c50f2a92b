#!/usr/bin/env python3
"""Upgrades a loaded cluster, its homes and its backup, with kills on the way.

It exits 0 only if every message that was confirmed is still shown, once and in order, and is in
a restore from the backup.
"""

import argparse
import json
import random
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from rig import NODES, Home, Rig, wait_until

TALKERS = ["ada", "bob", "cy"]
# One sleeps through it all, and one is removed from the group before the upgrade.
SLEEPER, REMOVED = "dee", "eve"
WINDOW = 16
SENDS_PER_STEP = 200
KILLS = 5


class Upgrade:
    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        rig.start(*NODES)
        rig.settle()
        rig.follow()
        people = [*TALKERS, SLEEPER, REMOVED]
        self.shares = {name: rig.join(name, "signup", name)["shares"] for name in people}
        others = [f"@{name}" for name in people[1:]]
        self.chat = rig.home("ada").run("group", "create", "all", *others)[-1]["chat"]
        rig.home("ada").run("group", "remove", self.chat, f"@{REMOVED}")
        self.begun = dict.fromkeys(TALKERS, 0)
        self.saved: dict[str, list[int]] = {name: [] for name in TALKERS}
        self.failed: list[str] = []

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
            self.rig.kill(node, "backup")
            self.await_more()
            self.rig.start(node)
            self.rig.settle()
            self.rig.follow()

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
        rig.follow()

    def replace(self, node: str, program: Path) -> None:
        self.rig.stop(node)
        self.await_more()
        self.rig.programs[node] = program
        self.rig.start(node)
        self.rig.settle()
        self.await_more()

    def roll(self, old: Path, new: Path) -> None:
        """Follows the manual while the cluster serves, with kills at each mix and one step back."""
        rig = self.rig
        for node in NODES:
            self.replace(node, new)
            self.kill_each_in_turn()
        for program in [new, old, new]:
            rig.stop("backup")
            rig.programs["backup"] = program
            rig.follow()
            self.replace("n1", program)
        rig.programs["operator"] = new
        rig.activate()
        self.kill_each_in_turn()

    def check_refusals(self, old: Path) -> None:
        self.rig.follow()
        self.rig.kill("n1")
        node = ["node", "run", "--dir", str(self.rig.cluster / "n1")]
        for args in [node, ["cluster", "verify", str(self.rig.backup)]]:
            argv = [str(old), *args]
            ran = subprocess.run(argv, capture_output=True, text=True, check=False, timeout=60)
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


def check(old: Path, new: Path, root: Path, is_live: bool) -> None:
    with closing(Rig(old, root, shards=8)) as rig:
        for node in NODES:
            rig.tune(node, flush_every_ms=1_000)
        run = Upgrade(rig)
        with run.load():
            run.kill_each_in_turn()
            if is_live:
                run.roll(old, new)
            else:
                rig.kill(*rig.processes)
        before = sum(map(len, run.saved.values()))
        rig.program = new
        if not is_live:
            run.start_with_kills()
        with run.load():
            run.kill_each_in_turn()
            run.check_refusals(old)
        assert not run.failed, run.failed[:3]
        for name in [*TALKERS, SLEEPER]:
            run.check_history(rig.home(name))
        assert not any("text" in line for line in rig.home(REMOVED).run("sync"))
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
    parser.add_argument("--live", action="store_true", help="upgrade while the cluster serves")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        check(args.old.resolve(), args.new.resolve(), Path(folder), args.live)
