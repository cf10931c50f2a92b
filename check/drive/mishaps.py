"""An operator's mistakes, reboots and bad disks, with a backup following. Then all is lost."""

import random
import secrets
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from check.drive.account import GaveUpError
from check.drive.bystander import Bystander
from check.drive.cluster import Cluster, kill_together
from check.drive.follower import STOP_S, Follower
from check.drive.last_moment import LastMoment
from check.drive.nodes import Node, free_ports
from check.drive.program import Setting
from check.drive.quiet import play_on_a_quiet_cluster
from check.drive.world import World
from check.record import Misplaced, Restarted, now

CALM_S = 0.5
FAULT_S = 2.0
HUNG_MS = 10**9
PATIENCE_S = 15.0


def mishaps_under_churn(setting: Setting, world: World, cluster: Cluster, seed: int) -> None:
    follower = Follower(cluster, setting.folder / "backup")
    with ThreadPoolExecutor() as pool, suppress(GaveUpError):  # It is in the record.
        quiet = pool.submit(play_on_a_quiet_cluster, setting)
        try:
            mishaps = Mishaps(setting, cluster)
            follower.start()
            last = LastMoment(setting)
            with world.chatting([]):
                with world.churning(scripts=False), cluster.surveying():
                    pause = pool.submit(mishaps.stop_the_backup, follower)
                    mishaps.inject(seed)
                    pause.result()
                    follower.take_the_ledger()
                    mishaps.stop_the_ledger(follower)
                    follower.verify()
                with world.restoring():
                    last.lose_and_restore(cluster, follower)
                last.come_back()
        finally:
            follower.kill()
        quiet.result()


class Mishaps:
    """Each mishap takes the three nodes in a random order, and leaves them all running."""

    def __init__(self, setting: Setting, cluster: Cluster) -> None:
        self._cluster, self._record = cluster, cluster.record
        self._person = Bystander(setting, f"c{secrets.token_hex(3)}m", 0)
        library, source = cluster.folder / "stall.so", Path(__file__).with_name("stall.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        kill_together(cluster.nodes)
        for node in cluster.nodes:
            node.preload(library)
            node.start()
        cluster.await_whole()
        self._person.sign_up(None)
        self._person.link(self._person.live[0])

    def inject(self, seed: int) -> None:
        rng = random.Random(seed)
        mishaps = [self._twin, self._twin_of_a_frozen_node, self._swapped_disks, self._empty_disks]
        mishaps += [self._reboot_on_an_old_disk, self._reboot_all, self._hung_disk, self._slow_node]
        for mishap in rng.sample(mishaps, len(mishaps)):
            time.sleep(CALM_S)
            self._cluster.mark("fault", mishap.__name__.strip("_").replace("_", " "))
            began = now()
            mishap(*rng.sample(self._cluster.nodes, 3))
            self._cluster.heal()
            if mishap in (self._empty_disks, self._reboot_all):
                self._record.add(Restarted(now(), began))

    def stop_the_backup(self, follower: Follower) -> None:
        """At least one removal is begun and confirmed while it is dead."""
        time.sleep(STOP_S / 2)
        follower.kill()
        until, person = now() + STOP_S, self._person
        person.remove(person.live[0], person.live.pop())
        time.sleep(max(0, until - now()))
        follower.start()

    def stop_the_ledger(self, follower: Follower) -> None:
        """The follower keeps it. A removal that is begun while it is dead ends once it is back."""
        person = self._person
        person.link(person.live[0])
        owner, stolen = person.live[0], person.live.pop()
        follower.kill()
        ran = owner.run("--timeout", "5", "device", "remove", stolen.id)
        person.note_confirmed("device remove", ran.began, ran)
        sends = [it.run("send", person.at, "meanwhile").code for it in (owner, stolen)]
        got = ran.code, sends
        person.expect("while the ledger is down, a removal only bars", got, (4, [0, 3]))
        follower.start()
        person.remove(owner, stolen)

    def _twin(self, a: Node, _b: Node, _c: Node) -> None:
        twin = self._start_twin(a, frozen=False)
        self._await_end("a running node's twin", [twin], 1, f"running as node {a.name}")
        self._person.expect("a node outlasts its twin", a.last_words(), None)
        self._keep_the_first(a, twin)

    def _twin_of_a_frozen_node(self, a: Node, _b: Node, _c: Node) -> None:
        twin = self._start_twin(a, frozen=True)
        time.sleep(FAULT_S)
        a.signal(signal.SIGCONT)
        self._await_end("a frozen node's twin", [a, twin], 1, f"running as node {a.name}")
        self._keep_the_first(a, twin)

    def _start_twin(self, node: Node, frozen: bool) -> Node:
        """The twin finds no counter, as on another machine."""
        twin = node.twin(self._cluster.folder / "twin", free_ports(1)[0])
        if frozen:
            node.signal(signal.SIGSTOP)
        node.forget_boot()
        twin.start()
        return twin

    def _keep_the_first(self, node: Node, twin: Node) -> None:
        twin.kill()
        shutil.rmtree(twin.data.parent)
        node.reboot()
        node.start()

    def _swapped_disks(self, a: Node, b: Node, _c: Node) -> None:
        def swap() -> None:
            aside = a.data.rename(a.data.with_name("aside"))
            b.data.rename(a.data)
            aside.rename(b.data)

        kill_together([a, b])
        self._cluster.mark("majority-dead")
        swap()
        for node, owner in ((a, b), (b, a)):
            node.start()
            self._await_end("a swapped disk", [node], 1, f"belongs to node {owner.name}")
            node.kill()
        swap()
        self._cluster.mark("mending")
        a.start()
        b.start()

    def _await_end(self, attempt: str, nodes: list[Node], wanted: int, cause: str) -> None:
        began = now()
        while now() < began + PATIENCE_S and not any(node.last_words() for node in nodes):
            time.sleep(0.05)
        ended = [words for node in nodes if (words := node.last_words())]
        self._record.add(Misplaced(now(), began, attempt, wanted, ended, cause))

    def _empty_disks(self, a: Node, b: Node, c: Node) -> None:
        nodes = a, b, c
        kill_together(nodes)
        self._cluster.mark("no-majority")
        for node in nodes:
            node.unmount()
            node.start()
        person = self._person
        taken = person.new_device().run("--timeout", "3", "signup", person.name, *person.cluster())
        person.expect("empty disks give no name away", taken.code == 0, False)
        for node in nodes:
            self._record.add(node.probe("no majority"))
        kill_together(nodes)
        self._cluster.mark("mending")
        for node in nodes:
            node.put_disk_back()
            node.start()

    def _reboot_on_an_old_disk(self, a: Node, _b: Node, _c: Node) -> None:
        a.copy_disk()
        time.sleep(FAULT_S / 2)
        a.reboot()
        a.put_disk_back()
        a.start()

    def _reboot_all(self, a: Node, b: Node, c: Node) -> None:
        """One of the disks is an old one, which nothing but its fellows can show."""
        nodes = a, b, c
        a.copy_disk()
        time.sleep(FAULT_S / 2)
        kill_together(nodes)
        a.put_disk_back()
        for node in nodes:
            node.reboot()
        for node in nodes:
            node.start()

    def _hung_disk(self, a: Node, b: Node, _c: Node) -> None:
        a.stall(HUNG_MS)
        time.sleep(FAULT_S)
        self._cluster.mark("degraded")
        self._cluster.survey(dead=[a.name])
        self._record.add(a.probe("own disk hung"))
        self._record.add(b.probe("fellow ailing"))
        time.sleep(FAULT_S / 2)
        self._cluster.mark("mending")
        a.stall(0)

    def _slow_node(self, a: Node, b: Node, _c: Node) -> None:
        """One disk is slow, and another node stutters."""
        a.stall(300)
        for _ in range(5):
            for number in (signal.SIGSTOP, signal.SIGCONT):
                b.signal(number)
                time.sleep(FAULT_S / 10)
        a.stall(0)
