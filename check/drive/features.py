"""What the docs promise beyond plain messages, tried by two more people while the faults go on."""

import json
import shutil
import threading

from check.drive.bystander import Bystander
from check.drive.codes import held_codes
from check.drive.device import fresh_text
from check.drive.limits import TEXT_BYTES
from check.drive.pipes import cut_short
from check.record import Line


class Features:
    def __init__(self, ann: Bystander, bob: Bystander) -> None:
        self._ann, self._bob = ann, bob
        self._to_ann, self._to_bob = f"@{ann.name}", f"@{bob.name}"

    def run(self, stop: threading.Event) -> None:
        """Plays every script at least once."""
        scripts = [self._revise, self._block, self._read_mark, self._bot, self._limit]
        scripts += [self._two_to_revoke, self._shares, lambda: cut_short(self._ann)]
        with held_codes(self._bob):
            while True:
                for script in scripts:
                    script()
                    stop.wait(0.5)
                if stop.is_set():
                    return

    def _views(self, message_id: str) -> list[Line]:
        """One message, as each device of both people lists it."""
        views = []
        for account, chat in ((self._ann, self._to_bob), (self._bob, self._to_ann)):
            for device in account.live:
                lines = account.ask(device, "history", chat, "--last", "20")
                views.append(next((line for line in lines if line["id"] == message_id), {}))
        return views

    def _revise(self) -> None:
        ann, bob = self._ann, self._bob
        target, text = ann.say(self._to_bob)
        edited = fresh_text(ann.rng)
        self._views(target)
        ann.insist(ann.live[1], "edit", self._to_bob, target, edited)
        bob.live[0].run("edit", self._to_ann, target, "forged")
        bob.live[0].run("delete", self._to_ann, target)
        for emoji in ("👍", "🎉"):
            bob.insist(bob.live[0], "react", self._to_ann, target, emoji)
        views = self._views(target)
        ann.expect("only the author edits", {v.get("text") for v in views} == {edited}, True)
        reactions = [json.dumps(view.get("reactions"), ensure_ascii=False) for view in views]
        latest = [("🎉" in shown, "👍" in shown) for shown in reactions]
        ann.expect("one reaction an account", latest, [(True, False)] * len(views))
        ann.insist(ann.live[0], "delete", self._to_bob, target)
        ann.live[1].run("edit", self._to_bob, target, edited)
        events = [view.get("event") for view in self._views(target)]
        ann.expect("a deletion is final", events, ["deleted"] * len(events))
        exported = json.dumps(bob.ask(bob.live[1], "export"))
        for word in (text.split()[0], edited.split()[0]):
            hits = [line["id"] for line in bob.ask(bob.live[1], "search", word)]
            found = target in hits or f"{word} " in exported
            ann.expect("deleted text is in no search or export", found, False)

    def _block(self) -> None:
        ann, bob = self._ann, self._bob
        ann.insist(ann.live[0], "block", bob.name)
        target, text = bob.say(self._to_ann)
        texts = [view.get("text") for view in self._views(target)]
        ann.expect("a block hides, on all the blocker's devices", texts, [None, None, text, text])
        ann.insist(ann.live[1], "unblock", bob.name)
        texts = [view.get("text") for view in self._views(target)]
        ann.expect("unblocking shows it all", texts, [text] * 4)

    def _read_mark(self) -> None:
        ann = self._ann

        def unread() -> list[bool]:
            chats = [chat for device in ann.live for chat in ann.ask(device, "chats")]
            return [chat["unread"] > 0 for chat in chats if chat["title"] == self._to_bob]

        self._bob.say(self._to_ann)
        ann.expect("a new message is unread", unread(), [True, True])
        ann.insist(ann.live[0], "read", self._to_bob)
        ann.expect("read marks reach every device", unread(), [False, False])

    def _bot(self) -> None:
        ann, bot = self._ann, self._bob.live[1]

        def since(position: str) -> list[Line]:
            self._bob.insist(bot, "sync")  # Plain `sync` must take nothing from the bot.
            lines = self._bob.insist_all(bot, "sync", "--after", position)
            return [line for line in lines if "position" in line]

        first, text = ann.say(self._to_bob)
        position = str(since("start")[-1]["position"])
        texts = tuple(fresh_text(ann.rng) for _ in range(100))
        key = texts[0].split()[0]
        for _ in range(2):
            ann.insist(ann.live[0], "send", self._to_bob, "--lines", "--key", key, stdin=texts)
        got = sorted(line.get("text", "") for line in since(position))
        ann.expect("a bot gets all that came while it was away, once", got, sorted(texts))
        shutil.rmtree(ann.live[0].path / "cache")
        ann.expect("a key outlasts the cache", ann.say(self._to_bob, text)[0], first)

    def _limit(self) -> None:
        ann = self._ann
        text = fresh_text(ann.rng).split()[0].ljust(TEXT_BYTES - 1) + "."
        views = self._views(ann.say(self._to_bob, text)[0])
        ann.expect("64 KiB arrive whole", [v.get("text") == text for v in views], [True] * 4)
        ran = ann.live[0].run("send", self._to_bob, "--lines", stdin=[text + "."])
        ann.expect("a byte more is not saved", ran.code in (3, 4), True)

    def _two_to_revoke(self) -> None:
        ann = self._ann
        spare = ann.link(ann.live[0])
        ann.live.remove(spare)
        ann.insist(ann.live[0], "policy", "set", "--revoke", "2")
        ann.insist(spare, "status")
        ran = spare.run("device", "remove", ann.live[0].id)
        members = ann.insist(ann.live[0], "status")["members"]
        ann.expect("one device can't remove another", (ran.code == 0, len(members)), (False, 3))
        ann.remove(ann.live[0], spare)
        ann.insist(ann.live[0], "policy", "set", "--revoke", "1")

    def _shares(self) -> None:
        ann, bob = self._ann, self._bob
        before = ann.insist(ann.live[0], "safety", bob.name)["safety_number"]
        retired = ann.shares
        ann.replace_shares()
        for name, shares in (("retired shares", retired), ("too few shares", ann.shares[:1])):
            ran = ann.new_device().run("recover", *ann.cluster(), stdin=shares)
            ann.expect(f"{name} recover nothing", ran.code == 0, False)
        ann.insist(ann.live[0], "shares", "entrust", self._to_bob, stdin=(ann.shares[0],))
        ann.insist(ann.live[0], "block", bob.name)
        held = bob.ask(bob.live[1], "shares", "reveal", self._to_ann)
        ann.expect("a friend holds the share", ann.shares[0] in json.dumps(held), True)
        ann.shares = [f"  {share.upper().replace(' ', '   ')} " for share in ann.shares]
        contacts = ann.ask(ann.recover(), "contact", "list")
        standings = [contact["standing"] for contact in contacts]
        ann.expect("a block survives a recovery", standings, ["blocked"])
        ann.insist(ann.live[0], "unblock", bob.name)
        ann.link(ann.live[0])
        after = bob.insist(bob.live[0], "safety", ann.name)["safety_number"]
        ann.expect("both see one safety number, as devices come and go", after, before)
