"""Nodes that die, freeze and lose their disks."""

import random
import signal
import time

from check.drive.cluster import Cluster, kill_together
from check.drive.nodes import WHOLE_S, Node
from check.record import Phase, Task, now

FAULT_S = 3.0
OUTAGE_S = 6.0
CALM_S = 3.0


class Faults:
    """Each fault takes the three nodes in a random order, and leaves them all running."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._nodes, self._record = cluster, cluster.nodes, cluster.record

    def inject(self, seconds: float, seed: int) -> None:
        """Injects every fault once, and goes round again while there is time."""
        rng, until = random.Random(seed), now() + seconds
        faults = [self._kill, self._freeze, self._wipe, self._roll_back, self._two_stale]
        faults += [self._lose_majority, self._kill_all]
        while True:
            for fault in rng.sample(faults, len(faults)):
                time.sleep(CALM_S)
                self._cluster.mark("fault", fault.__name__.strip("_").replace("_", " "))
                fault(*rng.sample(self._nodes, 3))
                self._cluster.heal()
            if now() + len(faults) * (CALM_S + OUTAGE_S) > until:
                break
        time.sleep(CALM_S)

    def restart_in_turn(self) -> None:
        """As the docs say to upgrade. No send may fail from here until the next fault."""
        self._cluster.mark("restarting")
        for node in self._nodes:
            self._record.add(node.stop())
            node.start()
            self._cluster.await_whole()

    def _kill(self, a: Node, b: Node, _c: Node) -> None:
        a.kill()
        time.sleep(FAULT_S)
        self._record.add(b.probe("fellow ailing"))
        self._cluster.survey(dead=[a.name])
        a.start()

    def _freeze(self, a: Node, _b: Node, _c: Node) -> None:
        a.signal(signal.SIGSTOP)
        time.sleep(FAULT_S)
        a.signal(signal.SIGCONT)

    def _wipe(self, a: Node, b: Node, c: Node) -> None:
        """Wipes every disk, each the moment that `cluster status` calls the cluster whole."""
        for node in (a, b, c):
            node.wipe()
            node.start()
            began = now()
            while not (whole := self._cluster.survey(dead=[])) and now() < began + WHOLE_S:
                time.sleep(0.02)
            self._record.add(Task(now(), began, "cluster wait", whole))

    def _roll_back(self, a: Node, _b: Node, _c: Node) -> None:
        a.copy_disk()
        time.sleep(FAULT_S)
        a.kill()
        a.put_disk_back()
        a.start()

    def _two_stale(self, a: Node, b: Node, c: Node) -> None:
        """Only `a` and `b` hold the newest messages. Then `a` forgets them, and `b` is away."""
        a.copy_disk()
        c.kill()
        time.sleep(FAULT_S)
        b.signal(signal.SIGSTOP)
        a.kill()
        a.put_disk_back()
        a.start()
        c.start()
        self._outage("no-majority")
        b.signal(signal.SIGCONT)

    def _lose_majority(self, a: Node, b: Node, _c: Node) -> None:
        self._kill_together(a, b)

    def _kill_all(self, a: Node, b: Node, c: Node) -> None:
        self._kill_together(a, b, c)

    def _kill_together(self, *nodes: Node) -> None:
        kill_together(nodes)
        self._outage("majority-dead")
        for node in set(self._nodes) - set(nodes):
            self._record.add(node.probe("no majority"))
        for node in nodes:
            node.start()

    def _outage(self, phase: Phase) -> None:
        self._cluster.mark(phase)
        time.sleep(OUTAGE_S)
        self._cluster.mark("mending")
