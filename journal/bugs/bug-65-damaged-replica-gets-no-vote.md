# A damaged replica never got its vote back

## How it showed
One node of three was dead, and the scrub found a flipped bit on another. The shard refused sends for good, and the node said
that its disk might be an old one, though it had never been restarted.

## Cause
A replica that comes back for its vote is opened anew, and in 0.2.0 every replica opened in doubt. So it waited for the dead
node's answer, in the very case in which its vote was needed.

## The fix
[Incarnations](../decisions/incarnations.md) had already ended that: a replica that was whole in the node's present incarnation opens cleared.
But the shard still stopped in some seeds, because the replica came back only to commit its own removal. That is
[another bug](bug-02-needed-voter-removed.md), and is fixed there.

## Test
`beside_a_dead_node_a_damaged_replica_gets_its_vote_back_and_keeps_it` runs 100 seeds with no operator. It failed at the third.

## Cost
None.

## Attempts to break it
A model review damaged replicas on all three nodes under random faults. They got their votes back, but could then
[wait for each other for ever](bug-new-damaged-replicas-wait-for-each-other.md).
