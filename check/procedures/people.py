"""The people of a run, who make the facts that backups must keep."""

import itertools
import random
from dataclasses import dataclass
from pathlib import Path

from check.drive.device import Device
from check.drive.program import Setting
from check.procedures import folders
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.record import Line, Ran, now

_SPARE = 4
"""So many can lose a phone, and so many can be put out of the group."""
_MOVABLE = 2500
"""A few texts of this length are enough to become old history."""


def content(fact: str) -> bytes:
    return random.Random(fact).randbytes(40_000)


def outcome(ran: Ran) -> str:
    return (
        f"`{' '.join(ran.args[:4])}` on {ran.home} exited {ran.code} {ran.lines[-1:]} {ran.stderr}"
    )


@dataclass(frozen=True)
class Outcast:
    """A device that must get nothing new in a chat."""

    home: str
    chat: str

    @property
    def fact(self) -> str:
        return f"removal {self.home}"


class People:
    """Ada writes to Bo. Owners have a laptop and a phone, and guests are in Ada's group.

    `asleep` keeps each home as it was before the first step. Such a device can't bring back what a
    restore has lost, so it shows what the cluster itself has.
    """

    def __init__(self, setting: Setting) -> None:
        self.setting, self.asleep = setting, setting.folder / "asleep"
        self.facts: dict[str, float] = {}
        """Each text, file, removal, closing or revocation that is owed, with its time."""
        self.outcasts: list[Outcast] = []
        self.newcomers: list[str] = []
        self.group = ""
        self._numbers = itertools.count(1)
        self._owners = [f"owner{n}" for n in range(_SPARE)]
        self._guests = [f"guest{n}" for n in range(_SPARE)]
        self._rogues = [f"rogue{n}" for n in range(2)]
        self._phones: dict[str, str] = {}
        self._awake: list[str] = []

    def run(self, home: str, *args: str, stdin: tuple[str, ...] = ()) -> Ran:
        return Device(self.setting, home, {}, 0).run(*args, stdin=stdin)

    def insist(self, home: str, *args: str) -> Line:
        tries: list[Ran] = []

        def works() -> bool:
            tries.append(self.run(home, *args))
            return tries[-1].code == 0

        if not until(works):
            raise BrokenError("locked-out", outcome(tries[-1]))
        return tries[-1].lines[-1] if tries[-1].lines else {}

    def arrive(self) -> None:
        cluster = ["--cluster", str(self.setting.cluster)]
        for name in ["ada", "bo", "sam", "two", *self._owners, *self._guests, *self._rogues]:
            self.insist(name, "signup", name, *cluster)
            self._awake.append(name)
        for name in ["two", *self._owners]:
            offer = self.insist(f"{name}-phone", "link", name, *cluster, "--no-wait")
            self.insist(name, "device", "approve", offer["code"])
            self._phones[name] = offer["device"]
            self._awake.append(f"{name}-phone")
        members = [f"@{name}" for name in ["sam", *self._guests]]
        self.group = self.insist("ada", "group", "create", "team", *members)["chat"]
        self.insist("sam", "send", self.group, "hello")
        for name in self._owners:
            self.insist("sam", "send", f"@{name}", "hello")
        self.connect()
        folders.copy(self.setting.path_of("ada").parent, self.asleep)

    def connect(self) -> None:
        """Every honest device connects, which ends a quarantine."""
        for home in self._awake:
            self.run(home, "--timeout", "3", "sync")

    def write(self, count: int = 1, length: int = 0, timeout_s: int = 10) -> bool:
        facts = [f"text {next(self._numbers)}" for _ in range(count)]
        texts = tuple(f"{fact}:".ljust(length, "x") for fact in facts)
        ran = self.run("ada", "--timeout", str(timeout_s), "send", "@bo", "--lines", stdin=texts)
        answers = [line for line in ran.lines if "event" not in line]
        for fact, answer in zip(facts, answers, strict=False):
            if answer.get("status") == "saved":
                self.facts[fact] = now()
        return ran.code == 0

    def send_file(self) -> None:
        fact = f"file {next(self._numbers)}"
        path = Path(self.setting.folder, "upload")
        path.write_bytes(content(fact))
        if self.run("ada", "send", "@bo", "--file", str(path), f"{fact}:").code == 0:
            self.facts[fact] = now()

    def _cast_out(self, outcast: Outcast) -> None:
        self.outcasts.append(outcast)
        self.facts[outcast.fact] = now()

    def remove_phone(self) -> None:
        if self._owners:
            name = self._owners.pop()
            self._awake.remove(f"{name}-phone")
            removal = self.run(name, "device", "remove", self._phones[name])
            if any(line.get("status") == "confirmed" for line in removal.lines):
                self._cast_out(Outcast(f"{name}-phone", f"@{name}"))

    def expel_guest(self) -> None:
        if self._guests:
            name = self._guests.pop()
            self._awake.remove(name)
            removal = self.run("ada", "group", "remove", self.group, f"@{name}")
            if any(line.get("status") == "confirmed" for line in removal.lines):
                self._cast_out(Outcast(name, self.group))

    def give_up_account(self) -> str | None:
        """Names an account that the operator may close."""
        if not self._rogues:
            return None
        self._awake.remove(self._rogues[-1])
        return self._rogues.pop()

    def sign_up(self) -> None:
        name = f"new{next(self._numbers)}"
        if self.run(name, "signup", name, "--cluster", str(self.setting.cluster)).code == 0:
            self.newcomers.append(name)
            self._awake.append(name)

    def sign_up_afar(self, link: str) -> None:
        """The device `far` connects only through the front."""
        self.insist("far", "signup", "far", "--cluster", link)
        self._awake.append("far")

    def live(self, dice: random.Random) -> None:
        """What happens between two steps."""
        self.write(dice.randint(1, 6), _MOVABLE)
        for act in (self.send_file, self.remove_phone, self.expel_guest, self.sign_up):
            if dice.random() < 0.25:
                act()
