"""A whole run: sign people up, let them chat and churn, then read everything back."""

import random
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

from check.drive.account import Account, GaveUpError
from check.drive.bystander import Bystander
from check.drive.churn import Churn, Group
from check.drive.device import Device, search
from check.drive.features import Features
from check.drive.program import Setting
from check.record import Membership, now

GROUP_SIZE = 4


class World:
    def __init__(self, setting: Setting, people: int, seed: int) -> None:
        rng, tag = random.Random(seed), secrets.token_hex(3)
        self._record = setting.record
        self._accounts = [Account(setting, f"c{tag}p{n}", rng.random()) for n in range(people)]
        self._pair = [Bystander(setting, f"c{tag}q{n}", rng.random()) for n in range(2)]
        self._groups: list[Group] = []

    @contextmanager
    def chatting(self, invitations: Sequence[str]) -> Iterator[None]:
        """Keeps up the load for a block, by the end of which all faults must be over."""
        try:
            self._populate(invitations)
            print("load has started", flush=True)
            yield
            self._read_back()
        finally:
            for account in self._accounts:
                for device in account.made:
                    device.kill()

    @contextmanager
    def churning(self, scripts: bool = True) -> Iterator[None]:
        """Keeps accounts changing and scripts playing for a block."""
        stop = threading.Event()
        with ThreadPoolExecutor(len(self._accounts) + 1) as pool:
            churns = [pool.submit(Churn(a, self._groups).run, stop) for a in self._accounts]
            if scripts:
                churns.append(pool.submit(Features(*self._pair).run, stop))
            try:
                yield
            finally:
                stop.set()
        for churn in churns:
            with suppress(GaveUpError):  # It is in the record.
                churn.result()

    @contextmanager
    def restoring(self) -> Iterator[None]:
        """Every live device has seen every change when the block begins, and sends after it."""
        self._each(self._hush)
        self._each(self._settle)
        began = now()
        yield
        # The manual asks users to connect all their devices. These run only for a command.
        for person in self._pair:
            for device in person.live:
                person.insist(device, "status")
        for account in self._accounts:
            for device in account.live:
                device.talk()
        self._each(Account.poll)
        self._each(self._await_groups)
        # Whoever joined since the backup was out for a moment. Whoever went has no such excuse.
        for group in self._groups:
            for name in (name for name, inside in group.inside.items() if inside):
                self._record.add(Membership(now(), began, group.id, name, True))

    def _await_groups(self, account: Account) -> None:
        def as_before(group: Group) -> bool:
            chats = account.live[0].run("chats").lines
            seated = {m["name"] for c in chats if c["chat"] == group.id for m in c["members"]}
            return seated == {name for name, inside in group.inside.items() if inside}

        for group in self._groups:
            if group.admin == account.name:
                account.persist("regroup", partial(as_before, group))

    def _populate(self, invitations: Sequence[str]) -> None:
        accounts = self._accounts
        # The first of the pair must keep `grant` at 2: the scripts raise its `revoke` to that.
        granting_alone = [*accounts[1::2], self._pair[1]]
        for n, account in enumerate([*accounts, *self._pair]):
            account.sign_up(invitations[n] if invitations else None)
            if account in granting_alone:
                account.insist(account.live[0], "policy", "set", "--grant", "1")
            account.link(account.live[0])
        for n, account in enumerate(accounts):
            ring = accounts[n:] + accounts[:n]
            chat = f"{account.name}+{ring[1].name}"
            self._admit(chat, account, f"@{ring[1].name}")
            self._admit(chat, ring[1], f"@{account.name}")
            account.live[0].stream(chat, 0)
            if n % 2 == 0:
                members = ring[:GROUP_SIZE]
                names = [f"@{member.name}" for member in members[1:]]
                chat = account.insist(account.live[0], "group", "create", f"g{n}", *names)["chat"]
                self._groups.append(Group(chat, account.name, {m.name: True for m in members}))
                for member in members:
                    self._admit(chat, member, chat)
        for account in accounts:
            for device in account.live:
                device.sync()
                device.wake()

    def _admit(self, chat: str, account: Account, address: str) -> None:
        account.chats[chat] = address
        self._record.add(Membership(now(), 0, chat, account.name, True))

    def _read_back(self) -> None:
        self._each(self._hush)
        self._each(self._settle)
        time.sleep(2)  # What a watcher shows in this time, it shows unprompted.
        self._each(self._read_live)
        self._each(self._start_afresh)

    def _hush(self, account: Account) -> None:
        for device in account.made:
            device.hush()

    def _read_live(self, account: Account) -> None:
        for device in account.live:
            self._read_all(account, device)

    def _settle(self, account: Account) -> None:
        def nothing_unsettled() -> bool:
            runs = [device.run("unsettled") for device in account.live]
            return all(ran.code == 0 and not ran.lines for ran in runs)

        account.persist("settle", nothing_unsettled)
        account.poll()

    def _read_all(self, account: Account, device: Device) -> None:
        account.insist(device, "status")
        for chat in device.chats:
            device.read(chat, final=True)

    def _start_afresh(self, account: Account) -> None:
        """Reads all history with only a quorum of shares, so that no cache can hide a loss."""
        for device in account.live:
            device.sleep()
            device.sync()
            self._record.add(search(device.home, device.path.rglob("*")))
        self._read_all(account, account.recover())

    def _each(self, work: Callable[[Account], object]) -> None:
        def guarded(account: Account) -> None:
            with suppress(GaveUpError):
                work(account)

        with ThreadPoolExecutor(len(self._accounts)) as pool:
            list(pool.map(guarded, self._accounts))
