"""A backup and a restore amid load and churn, and a script of what devices must bring back."""

import secrets
import time
from contextlib import suppress

from check.drive.account import GaveUpError
from check.drive.bystander import Bystander
from check.drive.cluster import Cluster
from check.drive.device import Device, fresh_text
from check.drive.program import Setting
from check.drive.world import World
from check.record import Line, now


def restore_under_churn(setting: Setting, world: World, cluster: Cluster, seconds: float) -> None:
    with suppress(GaveUpError):  # It is in the record.
        circle = Circle(setting)
        with world.chatting([]):
            with world.churning():
                time.sleep(seconds / 10)
                backup, backup_t = setting.folder / "backup", now()
                cluster.operate("backup", str(backup)).check_returncode()
                circle.change()
                time.sleep(seconds / 3)
            with world.restoring():
                cluster.lose()
                cluster.restore(backup, backup_t, "--without-ledger")
            with world.churning():
                circle.come_back()
                time.sleep(seconds / 3)


class Circle:
    """Five people whose devices run only for a command, so that each returns when told to."""

    def __init__(self, setting: Setting) -> None:
        tag = secrets.token_hex(3)
        self._people = [Bystander(setting, f"c{tag}r{n}", n) for n in range(5)]
        for person in self._people:
            person.sign_up(None)
            person.link(person.live[0])
        ann, bob, cat, dan, eve = self._people
        self._groups = [ann.do("group", "create", "old", bob.at, cat.at, eve.at)["chat"]]
        for person in (bob, cat, eve):
            person.say(ann.at)
            person.say(self._groups[0])
        ann.do("block", dan.name)
        self._before: dict[str, Line] = {}
        self._lost = ""

    def change(self) -> None:
        """All of this is newer than the backup."""
        ann, bob, cat, dan, eve = self._people
        old = self._groups[0]
        self._lost = bob.say(ann.at)[0]
        ann.do("group", "remove", old, cat.at)
        eve.do("group", "leave", old)
        ann.do("unblock", dan.name)
        ann.do("group", "add", old, dan.at)
        self._groups.append(bob.do("group", "create", "new", ann.at, dan.at)["chat"])
        bob.insist(bob.live[0], "shares", "entrust", ann.at, stdin=(bob.shares[0],))
        ann.do("sync")
        ann.do("block", cat.name)
        ann.do("contact", "add", bob.name)
        ann.do("accept", eve.at)
        ann.do("read", bob.at)
        ann.do("read", old)
        self._sync_all()
        self._before = {person.name: self._view(person, person.live[0]) for person in self._people}

    def come_back(self) -> None:
        ann, bob, cat, dan, _ = self._people
        old = self._groups[0]
        # As its first command, this must not outrun the removal that the device brings back.
        hasty = fresh_text(bob.rng)
        code = bob.live[0].run("send", old, hasty).code
        bob.expect("the first send after a restore is saved or refused", code in (0, 3), True)
        # These bring the lost changes back, and the quarantine ends once the admin has connected.
        for person in (bob, dan):
            for device in (*person.live, person.live[0]):
                person.insist(device, "sync")
        waits = bob.live[0].run("send", old, fresh_text(bob.rng)).code
        bob.expect("a group in quarantine waits for its admin", waits, 3)
        for device in (*ann.live, ann.live[0]):
            ann.insist(device, "sync")
        early = bob.say(old)[0]
        for device in cat.live:
            cat.insist(device, "status")
        leaked = [self._find(cat, device, old, early) for device in cat.live]
        bob.expect("who saw a removal sends nothing to its target", leaked, [{}, {}])
        for person in self._people:
            for device in person.live:
                person.insist(device, "status")
        self._only_reaches(early, old, [ann, bob, dan])
        for person in self._people:
            copies = int(code == 0 and person in (ann, bob, dan))
            for device in person.live:
                shown = [line.get("text") for line in person.ask(device, "history", old)]
                promise = f"only members read that send, and only if saved, on {device.home}"
                person.expect(promise, shown.count(hasty), copies)
        for person in (ann, dan):
            self._before[person.name]["unread counts"]["old"] = 1 + (code == 0)
        del self._before[bob.name]["unread counts"]["old"]
        self._sync_all()
        kept = [bool(self._find(ann, device, bob.at, self._lost)) for device in ann.live]
        ann.expect("a lost message stays on devices that had it", kept, [True, True])
        for person in (ann, bob, dan):
            person.link(person.live[0])
        for person in self._people:
            for device in person.live:
                view = self._view(person, device)
                for part, want in self._before[person.name].items():
                    person.expect(f"{part} outlast a restore on {device.home}", view[part], want)
        for chat in self._groups:
            self._only_reaches(dan.say(chat)[0], chat, [ann, bob, dan])
        self._mark_read(ann, bob)

    def _only_reaches(self, message_id: str, chat: str, members: list[Bystander]) -> None:
        places = set()
        for person in self._people:
            for device in person.live:
                seq = self._find(person, device, chat, message_id).get("seq")
                person.expect(f"only members read, on {device.home}", bool(seq), person in members)
                places |= {seq} - {None}
        high = [seq > 2**32 for seq in places if seq]
        members[0].expect("a later message has one `seq`, above 2^32", high, [True])

    def _mark_read(self, ann: Bystander, bob: Bystander) -> None:
        def unread() -> list[int]:
            return [self._view(ann, device)["unread counts"].get(bob.at, 0) for device in ann.live]

        for reader in (ann.live[-1], ann.live[0]):
            bob.say(ann.at)
            ann.expect("a message after a restore is unread", unread(), [1, 1, 1])
            ann.insist(reader, "read", bob.at)
            ann.expect("read marks cross between old and new devices", unread(), [0, 0, 0])

    def _sync_all(self) -> None:
        for person in self._people:
            for device in person.live:
                person.insist(device, "sync")

    def _find(self, person: Bystander, device: Device, chat: str, message_id: str) -> Line:
        lines = person.ask(device, "history", chat)
        return next((line for line in lines if line["id"] == message_id), {})

    def _view(self, person: Bystander, device: Device) -> Line:
        chats = person.ask(device, "chats")
        groups = [chat for chat in chats if chat["group"] and not chat["left"]]
        contacts = device.run("contact", "list").lines
        return {
            "groups": {
                g["chat"]: [g["title"], sorted(m["name"] for m in g["members"])] for g in groups
            },
            "blocks and contacts": {contact["name"]: contact["standing"] for contact in contacts},
            "requests": sorted(chat["title"] for chat in chats if chat["request"]),
            "unread counts": {chat["title"]: chat["unread"] for chat in chats if chat["unread"]},
            "entrusted shares": [held["from"] for held in device.run("shares", "held").lines],
        }
