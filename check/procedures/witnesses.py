"""Devices that have slept since the start wake up, and show what a cluster has."""

import dataclasses
import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check.drive.device import Device
from check.procedures import folders
from check.procedures.people import Outcast, People, content, outcome
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.record import Line, Ran

_READING_S = 15


class Witnesses:
    def __init__(self, people: People, folder: Path, cluster: Path | None) -> None:
        """`cluster` is given if none of the nodes that the sleepers know is left."""
        self._people, self._cluster = people, cluster
        self._setting = dataclasses.replace(people.setting, folder=folder)

    def _run(self, home: str, *args: str) -> Ran:
        device = Device(self._setting, home, {}, 0)
        if not device.path.exists():
            folders.copy(self._people.asleep / home, device.path)
            if self._cluster:
                device.run("device", "use-cluster", str(self._cluster))
        return device.run("--timeout", "3", *args)

    def _has(self, fact: str, message: Line | None) -> bool:
        if not message or not fact.startswith("file"):
            return bool(message)
        path = self._setting.folder / "download"
        path.unlink(missing_ok=True)
        fetched = self._run("bo", "download", "@ada", message["id"], "--to", str(path))
        return fetched.code == 0 and path.read_bytes() == content(fact)

    def read(self, owed: set[str]) -> list[Line]:
        """Gives all that Ada has written to Bo."""
        missing = {fact for fact in owed if fact.startswith(("text", "file"))}
        syncs: list[Ran] = []
        lines: list[Line] = []

        def has_all() -> bool:
            syncs.append(self._run("bo", "sync"))
            lines[:] = self._run("bo", "--no-sync", "history", "@ada").lines
            shown = {line.get("text", "").split(":")[0]: line for line in lines}
            missing.difference_update([it for it in missing if self._has(it, shown.get(it))])
            return not missing

        if not until(has_all, _READING_S):
            some = sorted(missing, key=lambda fact: int(fact.split()[1]))[:8]
            said = outcome(dataclasses.replace(syncs[-1], lines=[]))
            raise BrokenError("lost", f"{len(missing)} of {len(owed)} are missing: {some}; {said}")
        return lines

    def shut_out(self, outcasts: list[Outcast]) -> None:
        """Sam has heard of no removal, so only the cluster can keep his words from an outcast."""
        secret = secrets.token_hex(8)
        chats = {outcast.chat for outcast in outcasts}
        self._run("sam", "--no-sync", "chats")
        # In a quarantine, each of these lasts until its timeout.
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda chat: self._run("sam", "send", chat, secret), chats))
            syncs = list(pool.map(lambda outcast: self._run(outcast.home, "sync"), outcasts))
        for outcast, sync in zip(outcasts, syncs, strict=True):
            if any(line.get("text") == secret for line in sync.lines):
                raise BrokenError("readmitted", f"{outcast.home} has read a new message")

    def stay_closed(self, owed: set[str]) -> None:
        for name in sorted(fact.split()[1] for fact in owed if fact.startswith("closing")):
            if self._run(name, "send", "@sam", "I am back").code == 0:
                raise BrokenError("readmitted", f"the closed account {name} has sent a message")

    def need_no_one(self, newcomers: list[str]) -> None:
        """With a whole ledger, one device of two can write to anyone who has signed up."""
        for name in ["bo", *newcomers]:
            self._write_from_one_device(name)

    def _write_from_one_device(self, name: str) -> None:
        sends: list[Ran] = []

        def is_saved() -> bool:
            sends.append(self._run("two", "send", f"@{name}", "hello"))
            return sends[-1].code == 0

        if not until(is_saved, _READING_S):
            raise BrokenError("quarantined", outcome(sends[-1]))
