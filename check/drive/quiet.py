"""Scripts that need new accounts, and a cluster to themselves."""

import secrets
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace

from check.drive import copies, rollback, theft
from check.drive.account import GaveUpError
from check.drive.bystander import Bystander
from check.drive.cluster import Cluster, dev_cluster
from check.drive.program import Setting
from check.record import Barred, Expected, Ran, Recorder, Staged, Task, load

Script = Callable[[Bystander, Bystander, Cluster], None]
"""Ann and Bob have one device each before it. It leaves the cluster whole."""

SCRIPTS: list[Script] = [
    theft.outvoted_thief,
    theft.shares_win,
    theft.lone_survivor,
    theft.limits_block_no_remedy,
    theft.strangers_groups,
    theft.inherited_group,
    copies.cloned_home,
    copies.reused_key,
    copies.outage,
    copies.all_nodes_put_back,
    rollback.beside_a_follower,
    copies.further_backup,
    theft.removed_before_a_restore,
    theft.second_voter,
]


def play(script: Script, setting: Setting, cluster: Cluster) -> None:
    tag = secrets.token_hex(4)
    ann, bob = (Bystander(setting, f"{name}{tag}", int(tag, 16)) for name in "ab")
    with suppress(GaveUpError):  # It is in the record.
        ann.sign_up(None)
        bob.sign_up(None)
        script(ann, bob, cluster)


def play_on_a_quiet_cluster(setting: Setting) -> None:
    """The run's record is about another cluster, so it gets only what needs no marks to judge."""
    folder, path = setting.folder / "quiet", setting.folder / "quiet.jsonl"
    with closing(Recorder(path)) as record, dev_cluster(setting.program, folder, record) as cluster:
        for script in SCRIPTS:
            play(script, replace(setting, cluster=folder / "cluster.json", record=record), cluster)
    for event in load(path):
        if isinstance(event, Expected | Barred | Ran | Staged | Task):
            setting.record.add(event)
