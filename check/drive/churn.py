"""What happens to an account while it chats. One account does one of these at a time."""

import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from check.drive.account import Account
from check.drive.device import Device
from check.record import Membership, now


@dataclass
class Group:
    id: str
    admin: str
    inside: dict[str, bool]
    lock: threading.Lock = field(default_factory=threading.Lock)


class Churn:
    def __init__(self, account: Account, groups: list[Group]) -> None:
        self._account, self._rng = account, account.rng
        self._groups = [group for group in groups if account.name in group.inside]

    def run(self, stop: threading.Event) -> None:
        steps: list[Callable[[], None]] = [
            *(self._link, self._link, self._remove, self._race, self._rotate, self._recover),
            *(self._change_group, self._change_group, self._replace_shares, self._haunt),
            *(self._delete_cache, self._nap, self._crash, self._rewind),
        ]
        while True:
            for step in self._rng.sample(steps, len(steps)):
                if stop.wait(self._rng.uniform(0.5, 3)):
                    return
                step()
                self._account.poll()

    def _any(self) -> Device:
        return self._rng.choice(self._account.live)

    def _link(self) -> None:
        if len(self._account.live) < 3:
            self._account.link(self._any()).wake()

    def _remove(self, beside: Callable[[], None] = lambda: None) -> None:
        """Removes a running device. A copy of it, which has heard nothing, then tries its luck."""
        account = self._account
        if len(account.live) < 2:
            self._link()
        account.live.remove(target := self._any())
        copy = account.new_device("-stolen")
        target.sleep()
        target.copy_to(copy.path)
        target.wake()
        time.sleep(0.5)
        with ThreadPoolExecutor() as pool:
            remover = self._any()
            other = pool.submit(beside)
            account.remove(remover, target)
            other.result()
        account.enrol(copy, target.id)
        copy.note("removing")
        copy.note("removed")
        account.removed.append(copy)
        self._try_everything(copy)

    def _race(self) -> None:
        """One device is added while another is removed."""
        self._link()
        self._remove(beside=self._link)

    def _haunt(self) -> None:
        if self._account.removed:
            device = self._rng.choice(self._account.removed)
            if self._rng.random() < 0.3:
                shutil.rmtree(device.path / "cache", ignore_errors=True)
            self._try_everything(device)

    def _try_everything(self, device: Device) -> None:
        chat = self._rng.choice(list(device.chats))
        attempts: list[Callable[[], object]] = [
            lambda: device.stream(chat, 0.2),
            lambda: device.run("--timeout", "2", "rotate"),
            lambda: device.run("--timeout", "2", "device", "remove", self._any().id),
            lambda: device.read(chat, final=False),
            device.sync,
        ]
        for attempt in self._rng.sample(attempts, len(attempts)):
            attempt()

    def _rotate(self) -> None:
        self._account.insist(self._any(), "rotate")

    def _recover(self) -> None:
        self._account.recover().wake()

    def _replace_shares(self) -> None:
        self._account.replace_shares()

    def _change_group(self) -> None:
        account, group = self._account, self._rng.choice(self._groups)
        name = account.name
        with group.lock:
            if name == group.admin:
                out = [other for other, inside in group.inside.items() if not inside]
                name = self._rng.choice(out or [other for other in group.inside if other != name])
                args = ["remove" if group.inside[name] else "add", group.id, f"@{name}"]
            elif group.inside[name] and all(group.inside.values()):
                args = ["leave", group.id]
            else:
                return
            began, device = now(), self._any()

            def attempt() -> bool:
                ran = device.run("group", *args)
                account.note_confirmed(f"group {args[0]}", began, ran)
                left_before = args[0] == "leave" and "not in the conversation" in ran.stderr
                return ran.code == 0 or left_before

            account.persist(f"group {args[0]}", attempt)
            group.inside[name] = inside = args[0] == "add"
            account.setting.record.add(Membership(now(), began, group.id, name, inside))

    def _delete_cache(self) -> None:
        device = self._any()
        device.sleep()
        shutil.rmtree(device.path / "cache")
        device.note("rebuilt")
        device.wake()

    def _nap(self) -> None:
        device = self._any()
        device.sleep()
        time.sleep(self._rng.uniform(1, 5))
        device.wake()

    def _crash(self) -> None:
        device = self._any()
        device.kill()
        device.wake()

    def _rewind(self) -> None:
        """Copies a home, chats and rotates, and puts the copy back."""
        device = self._any()
        copy = device.path.with_name(device.home + "-copy")
        device.sleep()
        device.copy_to(copy)
        device.wake()
        self._account.insist(device, "rotate")
        time.sleep(1)
        device.sleep()
        shutil.rmtree(device.path)
        copy.rename(device.path)
        device.note("rewound")
        device.wake()
