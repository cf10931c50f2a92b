"""One person, and the changes that they make to their account. Each is repeated until done."""

import random
import time
from collections.abc import Callable

from check.drive.device import Device
from check.drive.program import Setting
from check.record import Confirmed, Enrolled, Line, Polled, Ran, Task, now

PATIENCE_S = 120.0
GO_ON_S = 0.5
"""For this long, a device that is barred or removed goes on sending."""
AGREED_FIELDS = ("epoch", "root", "members", "key_check")


class GaveUpError(Exception):
    """A change never got done, so the account's state is unknown from here on."""


class Account:
    def __init__(self, setting: Setting, name: str, seed: float) -> None:
        self.setting, self.name = setting, name
        self.rng = random.Random(seed)
        self.chats: dict[str, str] = {}
        self.live: list[Device] = []
        self.removed: list[Device] = []
        self.made: list[Device] = []
        self.shares: list[str] = []

    def persist(self, name: str, attempt: Callable[[], bool]) -> None:
        began = now()
        while not (done := attempt()) and now() < began + self._patience_s():
            time.sleep(0.3)
        self.setting.record.add(Task(now(), began, f"{name} ({self.name})", done))
        if not done:
            self.setting.gave_up.set()
            raise GaveUpError(name)

    def insist(self, device: Device, *args: str, stdin: tuple[str, ...] = ()) -> Line:
        """The first line of `insist_all`, if there is one."""
        return next(iter(self.insist_all(device, *args, stdin=stdin)), {})

    def insist_all(
        self, device: Device, *args: str, stdin: tuple[str, ...] = (), target: Device | None = None
    ) -> list[Line]:
        """Repeats a command until it exits 0, with further signatures while it asks for them.

        If no other device will do, a removal's `target` agrees to go, in place of three days' wait.
        """
        runs: list[Ran] = []

        def attempt() -> bool:
            runs.append(device.run(*args, stdin=stdin))
            if runs[-1].code == 5 and target:
                time.sleep(GO_ON_S)
            for other in [other for other in self.live if other is not device]:
                if runs[-1].code == 5:
                    runs.append(other.run("proposal", "sign", runs[-1].lines[0]["proposal"]))
            if runs[-1].code == 5 and target:
                target.run("proposal", "sign", runs[-1].lines[0]["proposal"])
                runs.append(device.run(*args, stdin=stdin))
            return runs[-1].code == 0

        name = " ".join(args[: 2 if args[0] in ("device", "group", "shares") else 1])
        self.persist(name, attempt)
        self.note_confirmed(name, runs[0].began, runs[-1])
        return runs[-1].lines

    def note_confirmed(self, name: str, began: float, ran: Ran) -> None:
        for line in ran.lines[:1]:
            if line.get("status") == "confirmed":
                backed_up = line.get("backed_up", True)
                self.setting.record.add(Confirmed(ran.t, began, f"{name} ({self.name})", backed_up))

    def new_device(self, suffix: str = "") -> Device:
        home = f"{self.name}.{len(self.made)}{suffix}"
        self.made.append(Device(self.setting, home, self.chats, self.rng.random()))
        return self.made[-1]

    def enrol(self, device: Device, device_id: str) -> None:
        device.id = device_id
        self.setting.record.add(Enrolled(now(), device.home, self.name, device_id))

    def sign_up(self, invitation: str | None) -> None:
        device = self.new_device()
        invited = ("--invitation", invitation) if invitation else ()
        line = self.insist(device, "signup", self.name, *self.cluster(), *invited)
        self.shares = line["shares"]
        self.enrol(device, line["device"])
        self.live.append(device)

    def link(self, approver: Device, *options: str) -> Device:
        device = self.new_device()
        line = self.insist(device, "link", self.name, *self.cluster(), "--no-wait", *options)
        self.enrol(device, line["device"])
        self.insist(approver, "device", "approve", line["code"])
        self.insist(device, "status")
        self.live.append(device)
        return device

    def remove(self, remover: Device, target: Device) -> None:
        """The caller has taken `target` out of `live`. It keeps running throughout."""
        target.note("removing")
        self.insist_all(remover, "device", "remove", target.id, target=target)
        self._shut_out([target])

    def recover(self) -> Device:
        device, lost = self.new_device(), self.live
        self.live = []
        for old in lost:
            old.note("removing")
        line = self.insist(device, "recover", *self.cluster(), stdin=self._quorum())
        self.enrol(device, line["device"])
        self.live.append(device)
        self._shut_out(lost)
        return device

    def replace_shares(self) -> None:
        """The printed shares are in force once it exits 0, and it is repeated until then."""
        began = now()

        def attempt() -> bool:
            ran = self.live[0].run("shares", "replace", stdin=self._quorum())
            if ran.code != 0:
                return False
            name = f"shares replace ({self.name})"
            backed_up = ran.lines[-1].get("backed_up", True)
            self.setting.record.add(Confirmed(ran.t, began, name, backed_up))
            self.shares = ran.lines[0]["shares"]
            return True

        self.persist("shares replace", attempt)

    def poll(self) -> None:
        """Asks every live device for its status until all say the same."""
        statuses: dict[str, Line] = {}

        def attempt() -> bool:
            for device in self.live:
                ran = device.run("status")
                statuses[device.home] = status = next(iter(ran.lines), {})
                if status.get("current"):
                    device.glance(ran.began)
            views = {repr([s.get(f) for f in AGREED_FIELDS]) for s in statuses.values()}
            settled = all(s.get("current") and s.get("key_check") for s in statuses.values())
            return settled and len(views) == 1

        try:
            self.persist("agree", attempt)
        finally:
            self.setting.record.add(Polled(now(), self.name, statuses))

    def _shut_out(self, devices: list[Device]) -> None:
        for device in devices:
            device.note("removed")
        time.sleep(GO_ON_S)
        for device in devices:
            device.sleep()
        self.removed += devices

    def _patience_s(self) -> float:
        return 5 if self.setting.gave_up.is_set() else PATIENCE_S

    def _quorum(self) -> tuple[str, ...]:
        return tuple(self.rng.sample(self.shares, 2))

    def cluster(self) -> tuple[str, str]:
        return "--cluster", str(self.setting.cluster)
