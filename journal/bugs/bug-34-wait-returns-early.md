# A restarted node was called caught up while it lacked the data

## How it showed
A node was away for long enough to need a copy. `cluster wait` returned within a second of its start, so the next step of a
rolling restart stopped the shard. And `cluster status` said nothing of a disk that slowed every send.

## Cause
A voter counted as healthy once it was in reach, however far behind.

## The fix
Both forms were already gone: a leader doesn't count a voter that lacks what it has flushed ([true status](../decisions/true-status.md)), and
a slow disk is [found, named and routed around](../decisions/finding-slow-nodes.md).

The same fault was still in `/health/ready`, by which orchestrators decide to stop the next node. It went by the node's own view,
and a follower can't tell that it is far behind. A leader's heartbeats now name the nodes that are, and a node that has just
started is not ready while it is named. It also no longer concludes that it has caught up before it has heard every shard's leader.

## Tests
`a_restarted_node_counts_as_catching_up_until_it_has_its_copy` checks both the node's view and the leader's, and failed before on
the first. `a_slow_node_is_named_with_its_cause_and_leads_nothing_within_two_seconds` shows the slow disk.

## Cost
A few bytes in a heartbeat. A restarted node that needs a copy is not ready until it has it.

## Attempts to break it
A model review reran the first case, and looked for other places where a follower judges a voter that is far behind. It found one: a
damaged follower [gave up its vote](bug-new-damaged-replicas-wait-for-each-other.md) as soon as such a voter was in reach.
