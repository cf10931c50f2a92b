"""One device: a `watch` that stays, and lanes that send without pause."""

import itertools
import os
import random
import shutil
import subprocess
import threading
from collections import deque
from collections.abc import Iterable, Sequence
from pathlib import Path

from check.drive.program import HANG_S, KEY, Command, Setting, spawn
from check.record import GLANCE, Answered, Printed, Ran, Read, Searched, Sent, Stage, Staged, now

WORD = "plainword"
"""Every text begins with this, so that a disk can be searched for it."""

_ODD = ["\x1b[2J\x07", "<b>&amp;</b>", "\u202eabc", '"\\n\t', "नमस्ते 你好 👩‍👩‍👧", "x" * 3000]
_LANES = 2
_numbers = itertools.count()


def fresh_text(rng: random.Random) -> str:
    return f"{WORD}{next(_numbers)} {rng.choice(_ODD) if rng.random() < 0.05 else ''}."


def search(owner: str, paths: Iterable[Path]) -> Searched:
    hits = [str(path) for path in paths if path.is_file() and WORD.encode() in path.read_bytes()]
    return Searched(now(), owner, hits)


class Device:
    """`chats` maps each conversation's name in the record to its name on the command line."""

    def __init__(self, setting: Setting, home: str, chats: dict[str, str], seed: float) -> None:
        self.setting, self.home, self.chats = setting, home, chats
        self.id = ""
        self._rng = random.Random(seed)
        self._glances = itertools.count(int(seed * 1000))
        self._quiet = threading.Event()
        self._lanes: list[threading.Thread] = []
        self._watch: tuple[Command, threading.Thread] | None = None
        self._running: set[Command] = set()

    @property
    def path(self) -> Path:
        return self.setting.path_of(self.home)

    def note(self, stage: Stage) -> None:
        self.setting.record.add(Staged(now(), self.home, stage))

    def run(self, *args: str, stdin: Sequence[str] = ()) -> Ran:
        command = self._start(*args)

        def feed() -> None:
            for text in stdin:
                command.write(text)
            command.expect_end()

        feeder = spawn(feed)  # Its answers may fill their pipe before it has read all this.
        ran = self._finish(command, keep=True)
        feeder.join()
        return ran

    def run_plainly(self, *args: str, key: str = KEY) -> subprocess.CompletedProcess[str]:
        """Runs a command without `--json`. It is not recorded."""
        argv: list[str | Path] = [self.setting.program, "--home", self.path, *args]
        env = {**os.environ, "LANTERNPOST_KEY": key}
        return subprocess.run(
            argv, input="", capture_output=True, text=True, env=env, timeout=HANG_S
        )

    def read(self, chat: str, final: bool) -> int | None:
        command = self._start("history", self.chats[chat])
        command.expect_end()
        lines = list(command.lines())
        code = self._finish(command).code
        self.setting.record.add(Read(now(), self.home, chat, lines, final))
        return code

    def glance(self, current_at: float) -> None:
        """Records the end of one conversation, as the device holds it without a further sync."""
        chat = list(self.chats)[next(self._glances) % len(self.chats)]
        command = self._start("--no-sync", "history", self.chats[chat], "--last", str(GLANCE))
        command.expect_end()
        lines = list(command.lines())
        self._finish(command)
        self.setting.record.add(Read(now(), self.home, chat, lines, False, current_at))

    def sync(self) -> None:
        command = self._start("sync")
        command.expect_end()
        self._show(command)

    def wake(self) -> None:
        self.note("awake")
        watch = self._start("watch")
        self._watch = watch, spawn(lambda: self._show(watch))
        self.talk()

    def talk(self) -> None:
        self._quiet.clear()
        # A conversation belongs to one lane, so its sends have one order.
        self._lanes = [self._lane(list(self.chats)[n::_LANES]) for n in range(_LANES)]

    def hush(self) -> None:
        """Stops sending, once all that was begun is answered."""
        self._quiet.set()
        for lane in self._lanes:
            lane.join()

    def sleep(self) -> None:
        self.hush()
        if self._watch:
            self.note("asleep")
            watch, reader = self._watch
            watch.process.terminate()
            watch.expect_end()
            reader.join()
            self._watch = None

    def kill(self) -> None:
        self._quiet.set()
        # A command that began after the note would look as if it had crashed.
        doomed = list(self._running)
        self.note("killed")
        for command in doomed:
            command.process.kill()
        self.sleep()

    def copy_to(self, path: Path) -> None:
        shutil.rmtree(path, ignore_errors=True)
        shutil.copytree(self.path, path)

    def stream(self, chat: str, seconds: float) -> None:
        """Feeds `send --lines` at a steady rate, whether or not answers come."""
        timeout_s = self._rng.choice([2, 10])
        command = self._start("--timeout", str(timeout_s), "send", self.chats[chat], "--lines")
        waiting: deque[str] = deque()

        def take_answers() -> None:
            for line in command.lines():
                if "event" in line:
                    self.setting.record.add(Printed(now(), self.home, line))
                else:
                    self.setting.record.add(Answered(now(), waiting.popleft(), line))

        reader, until = spawn(take_answers), now() + seconds
        while command.process.poll() is None:
            waiting.append(text := self._begin(chat, timeout_s))
            command.write(text)
            pause_s = self._rng.expovariate(self.setting.rate_per_s / _LANES)
            if self._quiet.wait(pause_s) or now() > until:
                break
        command.expect_end()
        reader.join()
        self._finish(command)

    def _send_under_key(self, chat: str) -> None:
        """Repeats one send, as a bot would, until it has twice been called saved."""
        text, saved = self._begin(chat, 2), 0
        for _ in range(6):
            key = text.split()[0]
            ran = self.run("--timeout", "2", "send", self.chats[chat], text, "--key", key)
            for line in ran.lines[:1]:
                self.setting.record.add(Answered(ran.t, text, line, keyed=True))
            saved += ran.code == 0
            if saved == 2 or self._quiet.is_set():
                return

    def _lane(self, chats: list[str]) -> threading.Thread:
        def work() -> None:
            while not self._quiet.wait(0.05):
                chat = self._rng.choice(chats)
                if self._rng.random() < 0.25:
                    self._send_under_key(chat)
                else:
                    self.stream(chat, self._rng.uniform(0.5, 4))

        return spawn(work)

    def _begin(self, chat: str, timeout_s: float) -> str:
        text = fresh_text(self._rng)
        self.setting.record.add(Sent(now(), self.home, chat, text, timeout_s))
        return text

    def _show(self, command: Command) -> None:
        for line in command.lines():
            owner = command.owner() if line.get("event") == "ready" else ""
            self.setting.record.add(Printed(now(), self.home, line, owner))
        self._finish(command)

    def _start(self, *args: str) -> Command:
        command = Command(self.setting, self.home, args)
        self._running.add(command)
        return command

    def _finish(self, command: Command, keep: bool = False) -> Ran:
        # A removal lists what its target has done before it answers. No script reads that list.
        answers = (line for line in command.lines() if line.get("event") != "acts")
        ran = command.finish(list(answers) if keep else [])
        self._running.discard(command)
        return ran
