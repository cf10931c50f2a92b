"""A device's folder and the recorded processes that run on it."""

from __future__ import annotations

import contextlib
import dataclasses
import hashlib
import threading
from collections.abc import Iterator, Sequence

from check.drive.device import WORD
from check.drive.program import Command, Setting, spawn
from check.record import Called, Fed, Line, Ran, Said, Signalled, now

WRECKED = threading.Event()
"""The cluster did not mend, so waiting for long is of no use."""


def brief(text: str) -> str:
    """A long text's start, length and hash, by which it can still be compared."""
    if len(text) <= 400:
        return text
    digest = hashlib.sha256(text.encode(errors="surrogateescape")).hexdigest()[:16]
    return f"{text[:60]}... ({len(text)} characters, {digest})"


class Process(Command):
    """A command of which all that goes in and comes out is recorded as it happens."""

    def __init__(self, home: Home, args: Sequence[str], about: Line) -> None:
        timeout = about.setdefault("timeout", 2 if WRECKED.is_set() else 10)
        super().__init__(home.setting, home.name, ["--timeout", str(timeout), *args])
        self._record.add(Called(self._began, self.number, home.name, list(args), about))
        self.ended, self._running = threading.Event(), home.running
        self._running.add(self)
        spawn(self._read)

    def _read(self) -> None:
        lines = []
        try:
            for line in self.lines():
                short = {k: brief(v) if isinstance(v, str) else v for k, v in line.items()}
                self._record.add(Said(now(), self.number, short))
                lines.append(line)
        except ValueError as error:
            self._record.note("junk", call=self.number, why=str(error))
        self._ran = dataclasses.replace(self.finish([]), lines=lines)
        self._running.discard(self)
        self.ended.set()

    def feed(self, *texts: str) -> None:
        for text in texts:
            self._record.add(Fed(now(), self.number, brief(text)))
        self.write("\n".join(texts))

    def tell(self, which: int) -> None:
        if not self.ended.is_set():
            self._record.add(Signalled(now(), self.number, int(which)))
            self.process.send_signal(which)

    def wait(self) -> Ran:
        self.expect_end()
        self.ended.wait()
        return self._ran


class Gate:
    """Many threads may be inside at once, or one alone."""

    def __init__(self) -> None:
        self._changed, self._inside = threading.Condition(), 0
        self._holder: int | None = None

    @property
    def wanted(self) -> bool:
        return self._holder is not None

    @contextlib.contextmanager
    def shared(self) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: self._holder in (None, threading.get_ident()))
            self._inside += 1
        try:
            yield
        finally:
            with self._changed:
                self._inside -= 1
                self._changed.notify_all()

    @contextlib.contextmanager
    def alone(self) -> Iterator[None]:
        with self.closed():
            self.await_empty()
            yield

    def await_empty(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._inside == 0)

    @contextlib.contextmanager
    def closed(self) -> Iterator[None]:
        """Lets no other thread in. Those inside may stay."""
        with self._changed:
            self._changed.wait_for(lambda: self._holder is None)
            self._holder = threading.get_ident()
        try:
            yield
        finally:
            with self._changed:
                self._holder = None
                self._changed.notify_all()


class Home:
    """`role` is `live` (always watching), `bot` (that, and `--after`), `visitor` or `staged`."""

    def __init__(self, setting: Setting, name: str, account: str, role: str, link: str) -> None:
        """With a `link`, it connects through the front."""
        self.setting, self.name, self.path = setting, name, setting.path_of(name)
        self.joining = ["--cluster", link or str(setting.cluster), "--device", WORD]
        self.path.mkdir(parents=True, mode=0o700)
        self.account, self.role, self.id = account, role, ""
        self.gate, self.running = Gate(), set[Process]()
        self.retired = threading.Event()
        self.reading = threading.Lock()  # Two readers at once would share the lines between them.
        self.loops: list[threading.Thread] = []
        self.keyed: list[tuple[str, str, str]] = []
        self.position = "start"
        setting.record.note("home", home=name, account=account, role=role, fronted=bool(link))

    def start(self, *args: str, **about: object) -> Process:
        return Process(self, args, about)

    def run(self, *args: str, **about: object) -> Ran:
        stdin = str(about.pop("stdin", ""))
        with self.gate.shared():
            process = self.start(*args, **about)
            if stdin:
                process.write(stdin)
            return process.wait()

    def send(self, chat: str, *texts: str, **about: object) -> Ran:
        with self.gate.shared():
            process = self.start("send", chat, "--lines", chat=chat, **about)
            process.feed(*texts)
            return process.wait()

    def send_keyed(self, chat: str, key: str, text: str, timeout: int = 10) -> Ran:
        about: Line = {"chat": chat, "key": key, "text": text, "timeout": timeout}
        return self.run("send", chat, "--key", key, "--", text, **about)

    def retire(self) -> None:
        """Ends the load on this home, and waits until it has."""
        self.retired.set()
        for loop in self.loops:
            loop.join()
