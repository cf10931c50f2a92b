# `safe-to-stop` said 200 while another node was stopping

## How it showed
An independent model tester found it, on real processes. One node had got SIGTERM and waited for a sleeping device, for up to 3 s.
Another answered 200 to `/health/safe-to-stop`, and stopping it stopped every shard.

## The cause
Only `cluster status` knew that a node was stopping, since it asks each node. Peers heard only that the node was unfit to lead, which has harmless causes too.

## The fix
A heartbeat now says that its sender is stopping, and no replica there counts as a healthy voter, at that node or any other.

## The test
`no_node_calls_the_cluster_whole_while_one_is_stopping`, in the replica crate's simulator.

## What it cost
A byte in each heartbeat. `lanternpost_shards_degraded` rises when a node begins to stop, rather than when it has gone.
