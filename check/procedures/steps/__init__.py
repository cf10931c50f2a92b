"""Every kind of step, by its name. A step that has nothing to act on does nothing."""

from collections.abc import Callable

from check.procedures.steps import copies, damage, moves, nodes, operators, recoveries
from check.procedures.world import World

Step = Callable[[World], None]
GROUPS: dict[str, list[Step]] = {
    "copies": [copies.single, copies.copy, copies.rehearse, copies.rehearse_too_far],
    "moves": [
        moves.follower,
        moves.restart_follower,
        moves.reuse_folder,
        moves.bucket,
        moves.ledger,
        moves.history,
        moves.retire,
    ],
    "recoveries": [
        recoveries.restore,
        recoveries.go_back,
        recoveries.trust_disk,
        recoveries.old_disks,
    ],
    "harm": [
        damage.damage,
        damage.put_back,
        damage.delete_bucket,
        damage.lose_bucket,
        damage.lose_history,
    ],
    "operators": [
        operators.add_operator,
        operators.copy_folder,
        operators.revoke,
        operators.rotate,
        operators.bucket_key,
        operators.front_key,
        operators.close,
    ],
    "nodes": [nodes.grow, nodes.replace, nodes.revoke_node, nodes.wipe, nodes.power_cut],
}
STEPS = {step.__name__: step for group in GROUPS.values() for step in group}
