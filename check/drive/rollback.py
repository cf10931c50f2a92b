"""Every machine is rebooted onto an old disk, just after changes that a following backup has."""

import secrets

from check.drive.bystander import Bystander
from check.drive.cluster import Cluster, kill_together
from check.drive.follower import Follower
from check.record import now


def beside_a_follower(ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
    """It must come before any other restore, after which one device can remove no other."""
    follower = Follower(cluster, cluster.folder / f"follower of {ann.name}")
    try:
        follower.start()
        Rollback(ann, bob, cluster).play(follower)
    finally:
        follower.kill()


class Rollback:
    """Ann's second device is stolen, and Cat is in her group. Bob keeps writing to both."""

    def __init__(self, ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
        cat = Bystander(ann.setting, f"c{ann.name}", 0)
        self._cluster, self._people = cluster, (ann, bob, cat)
        cat.sign_up(None)
        self._stolen = ann.link(ann.live[0])
        self._group = ann.do("group", "create", "witness", bob.at, cat.at)["chat"]
        ann.say(bob.at)
        for person in self._people:
            person.say(self._group)
        ann.insist(ann.live.pop(), "sync")

    def play(self, follower: Follower) -> None:
        kept = self._change_and_put_back()
        self._expect_a_stop()
        self._cluster.lose()
        follower.kill()
        self._cluster.restore(follower.folder, now())
        ann, bob, _ = self._people
        self._expect_both_out("after the restore", must_save=True)
        held = [line["id"] for line in bob.ask(bob.recover(), "history", ann.at)]
        bob.expect("a restore has what the old disks lack", kept in held, True)

    def _change_and_put_back(self) -> str:
        """Gives the id of a message that the disks lack. Ann's first device never returns."""
        (ann, bob, cat), nodes = self._people, self._cluster.nodes
        for node in nodes:
            node.copy_disk()
        kept = bob.say(ann.at)[0]
        # The removals wait for the ledger alone, so they are no sign that the backup has this.
        self._cluster.await_backup()
        answers = [ann.do("group", "remove", self._group, cat.at)]
        answers.append(ann.do("device", "remove", self._stolen.id))
        kill_together(nodes)
        told = [(line.get("status"), line.get("backed_up", True)) for line in answers]
        ann.expect("both removals are backed up", told, [("confirmed", True)] * 2)
        for node in nodes:
            node.reboot()
            node.put_disk_back()
        for node in nodes:
            node.start()
        return kept

    def _expect_a_stop(self) -> None:
        self._expect_both_out("on the old disks", must_save=False)
        got = self._cluster.await_fork()
        self._people[0].expect("`cluster status` fails for a fork", got, (4, "forked"))

    def _expect_both_out(self, when: str, must_save: bool) -> None:
        ann, bob, cat = self._people
        readers = [(self._stolen, ann.at, bob.at), (cat.live[0], self._group, self._group)]
        for device, to, chat in readers:
            word = secrets.token_hex(8)
            if must_save:
                bob.say(to, word)
            else:
                code = bob.live[0].run("--timeout", "3", "send", to, word).code
                bob.expect(f"nothing is saved {when}", code == 0, False)
            read = device.run("--timeout", "3", "history", chat).lines
            sent = device.run("--timeout", "3", "send", chat, "back again").code
            got = any(line.get("text") == word for line in read), sent == 0
            ann.expect(f"{device.home} neither reads nor sends {when}", got, (False, False))
