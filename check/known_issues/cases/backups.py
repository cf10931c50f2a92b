"""Ledgers and restores."""

from check.known_issues.case import expect
from check.known_issues.scene import Scene
from check.procedures.s3.door import door
from check.procedures.s3.store import Store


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
