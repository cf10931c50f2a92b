# Status invited a step that stopped shards, and raised false alarms

## How it showed
In 0.2.0, `cluster status` exited 0 a minute after a node's disk had hung, and stopping a second node then stopped every shard. A
cluster of one was healthy too. And shards were called unavailable when only the operator could not reach their leader.

## Cause
A voter counted as healthy if it sent heartbeats, and health was judged against the nodes that there were, from the operator's own view.

## The fix
A report waits for one write to the disk, and a node with an overdue write counts as no replica. Status names every node and zone whose
loss would stop shards, and asks the nodes who leads. [The design](../decisions/true-status.md) has the details, and [bug 34](bug-34-wait-returns-early.md) a further form.

## Tests
`health.rs` in the replica simulator, whose random faults hang disks too. On real processes, `the_first_look_at_an_idle_node_finds_its_hung_disk`,
`a_cluster_with_fewer_nodes_than_replicas_is_not_healthy_but_waiting_ends` and `shards_whose_leader_only_the_operator_misses_are_not_called_unavailable`.

## Cost
A report or a health check costs an idle node one write. `cluster status` exits 4 for a cluster with fewer nodes than replicas.

## A removal that was only a guess

A model that drove the page found this. With no majority, a sign-in is answered by a replica that may be behind. A device whose account had ever removed one then noted that a removal might be open, so that it would ask later.
`status` printed that note as `removing`, and the page told the user that a removal was stored, when it had just failed.

The device now keeps three values apart: confirmed, unknown and unconfirmed. Only the last is reported, and a `status` that finds the device current while the value is unknown asks the cluster first.
`a_sign_in_with_no_majority_reports_no_removal_that_was_never_stored` failed before.
