"""Ledgers and restores."""

import os

from check.known_issues.case import expect
from check.known_issues.scene import Scene, need
from check.procedures.s3.door import door
from check.procedures.s3.store import Store
from check.record import now

_RECORDS = 1_200_000
"""What each of 256 shards has after a year of 10 changes a second."""


def _time_signups(scene: Scene) -> float:
    began, names = now(), [scene.fresh("user") for _ in range(5)]
    scene.sign_up(*names)
    return (now() - began) / len(names)


def an_aged_ledger_folder_takes_changes_as_fast(scene: Scene) -> None:
    """Empty files whose names sort first stand in for old records, which nothing has to read.

    The control puts them in another folder.
    """
    scene.found(shards=1)
    scene.follow()
    young_s = _time_signups(scene)
    folders = list(scene.folder.glob("backup/ledger-*/*/*/records/*"))
    need(len(folders) == 1, f"the shard has {len(folders)} folders of records")
    folder, empty = scene.folder if scene.is_control else folders[0], scene.folder / "empty"
    empty.touch()
    for number in range(_RECORDS):
        os.link(empty, f"{folder}/00000000-{number:07x}")
    aged_s = _time_signups(scene)
    told = f"a signup took {young_s:.1f} s at first, and {aged_s:.1f} s among the old records"
    expect(aged_s < 2 * young_s + 0.5, told)


def restored_nodes_use_the_key_that_restore_was_given(scene: Scene) -> None:
    """The bucket's old key is ended after the restore. The control ends it before."""
    store = Store(scene.folder)
    store.add_key()
    bucket = store.make_bucket("backup")
    with door(store.serve):
        scene.found()
        scene.operate("backup", bucket, "--follow", "--credentials", store.key)
        scene.kill_nodes()
        store.add_key()
        if scene.is_control:
            store.end_old_keys()
        node = scene.nodes[0]
        scene.operate("restore", bucket, f"{node.name}={node.addr}", "--credentials", store.key)
        node.found_anew(scene.operator / f"{node.name}.token", bucket)
        scene.start_nodes()
        scene.sign_up("ada")
        store.end_old_keys()
        ran = scene.attempt(
            "bo", "--timeout", "15", "signup", "bo", "--cluster", str(scene.cluster)
        )
        expect(ran.code == 0, f"once the old key had ended, `signup` exited {ran.code}")
