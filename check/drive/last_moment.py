"""A cluster that is lost in mid-stream, just as a removal is confirmed, with a backup following."""

import secrets
import time

from check.drive.bystander import Bystander
from check.drive.cluster import Cluster
from check.drive.follower import Follower
from check.drive.program import Command, Setting, spawn
from check.record import now

LOSS_S = 2.0
"""Of messages, at most."""


class LastMoment:
    """Ann's second device is stolen. Cat is in her group, and Bob writes to her without pause."""

    def __init__(self, setting: Setting) -> None:
        tag = secrets.token_hex(3)
        self._people = ann, bob, cat = [Bystander(setting, f"c{tag}l{n}", n) for n in range(3)]
        for person in self._people:
            person.sign_up(None)
        self._stolen = ann.link(ann.live[0])
        self._group = ann.do("group", "create", "last", bob.at, cat.at)["chat"]
        ann.say(bob.at)
        for person in self._people:
            person.say(self._group)
        ann.insist(self._stolen, "sync")
        self._owed: list[str] = []

    def lose_and_restore(self, cluster: Cluster, follower: Follower) -> None:
        ann, bob, cat = self._people
        stream = Command(bob.setting, bob.live[0].home, ["send", ann.at, "--lines"])
        saved: list[tuple[float, str]] = []

        def take_answers() -> None:
            for line in stream.lines():
                if line.get("status") == "saved":
                    saved.append((now(), line["id"]))

        def write() -> None:
            while stream.process.poll() is None:
                stream.write("on and on")
                time.sleep(0.02)

        threads = spawn(take_answers), spawn(write)
        try:
            time.sleep(LOSS_S + 0.5)
            answers = [ann.do("group", "remove", self._group, cat.at)]
            answers.append(ann.do("device", "remove", self._stolen.id))
            lost_t = now()
            cluster.lose()
            follower.kill()
        finally:
            stream.process.kill()
        for thread in threads:
            thread.join()
        told = [(line.get("status"), line.get("backed_up", True)) for line in answers]
        ann.expect("removals are backed up while a backup follows", told, [("confirmed", True)] * 2)
        self._owed = [message_id for t, message_id in saved if t < lost_t - LOSS_S]
        cluster.restore(follower.folder, lost_t - LOSS_S)

    def come_back(self) -> None:
        """The device that made the removals never returns, so only the backup can hold them."""
        ann, bob, cat = self._people
        refused = self._stolen.run("send", bob.at, "back again").code
        ann.expect("a removed device sends nothing after a restore", refused, 3)
        refused = cat.live[0].run("send", self._group, "back again").code
        cat.expect("a removed member sends nothing after a restore", refused, 3)
        held = {line["id"] for line in bob.ask(bob.recover(), "history", ann.at)}
        lost = [message_id for message_id in self._owed if message_id not in held]
        bob.expect("a restore loses 2 s at most", (bool(self._owed), lost), (True, []))
        word = bob.say(self._group)[1]
        read = [cat.live[0].run("history", self._group), self._stolen.run("history", self._group)]
        leaked = [any(line.get("text") == word for line in ran.lines) for ran in read]
        ann.expect("neither reads after a restore", leaked, [False, False])
