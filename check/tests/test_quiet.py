"""Each script of `quiet` notices a program that does the wrong thing.

These need the real program, named by `LANTERNPOST_PROGRAM`. `mishaps` plays them with no fault.
"""

import shutil
import unittest
from collections.abc import Sequence
from contextlib import closing
from dataclasses import replace
from unittest.mock import patch

from check.drive import copies, quiet, rollback, theft
from check.drive.cluster import Cluster, Operator
from check.drive.device import Device
from check.judge import features_as_documented
from check.judge.story import Story
from check.record import Ran, Recorder, load
from check.tests.planted import RUN, Fault, Plain, ignored, instead
from check.tests.settings import needs_program, with_cluster


def drops_a_message(device: Device, *args: str, stdin: Sequence[str] = ()) -> Ran:
    ran = RUN(device, *args, stdin=stdin)
    return replace(ran, lines=ran.lines[:-1]) if args == ("sync",) else ran


def backs_up_anew(cluster: Cluster, *args: str) -> Plain:
    if args[0] == "backup":
        shutil.rmtree(args[1], ignore_errors=True)
    return Operator.operate(cluster, *args)


DROP: Fault = "run", drops_a_message
FAULTS: list[tuple[quiet.Script, Fault, list[str]]] = [
    (theft.outvoted_thief, ignored("remove"), ["a second removal", "two votes", "only the owner"]),
    (theft.shares_win, ignored("recover"), ["the shares win"]),
    (theft.lone_survivor, ignored("remove"), ["a survivor shuts"]),
    (
        theft.limits_block_no_remedy,
        instead("rotate", lambda _: ("send", "@nobody", "refused")),
        ["no limit refuses"],
    ),
    (theft.strangers_groups, ignored("family"), ["a name sends nothing"]),
    (theft.inherited_group, ignored("a secret"), ["a stranger's group stays"]),
    (copies.cloned_home, DROP, ["a cloned home's"]),
    (copies.reused_key, ignored("order-1"), ["`saved` is said"]),
    (copies.outage, ignored("refused"), ["in an outage"]),
    (copies.all_nodes_put_back, DROP, ["a reader notices"]),
    (rollback.beside_a_follower, ignored("remove"), ["both removals", "neither reads nor sends"]),
    (
        copies.further_backup,
        instead("history", lambda args: (*args, "--last", "1")),
        ["a further backup writes", "a further backup restores"],
    ),
    (theft.removed_before_a_restore, ignored("remove"), ["the ledger keeps a thief out"]),
    (theft.second_voter, ignored("remove"), ["a device that one other links"]),
]


@needs_program
class Quiet(unittest.TestCase):
    def test_each_planted_fault_is_caught(self) -> None:
        self.assertEqual([script for script, _, _ in FAULTS], quiet.SCRIPTS)
        setting, cluster = with_cluster(self, 0)
        self.enterContext(patch.object(Cluster, "operate", backs_up_anew))
        for script, (method, faulty), promises in FAULTS:
            with self.subTest(script.__name__), patch.object(Device, method, faulty):
                path = setting.folder / f"{script.__name__}.jsonl"
                with closing(Recorder(path)) as record:
                    quiet.play(script, replace(setting, record=record), cluster)
                found = "".join(features_as_documented(Story(load(path))))
                self.assertEqual([promise for promise in promises if promise not in found], [])
