# Damaged replicas waited for each other for ever

The simulator found it, in a story that a model review had written.

## How it showed
In the replica simulator, keys were damaged on all three nodes, and all three replicas came back for their votes. In 22 stories of 300,
none was ever rebuilt. Nearly all of those shards served on, with no sound copy.

## Cause
Such replicas give up one at a time, in the order of their nodes, and a leader never gave up. So if the first node led, and had no fit
node to hand over to, all waited for it. The order also went by whether a *node* was unfit, so damage in one shard held up another.

## The fix
Heartbeats name the shards whose replicas are kept only for their votes, and the order goes by those. A leader goes last, and gives up
by itself if it has no one to hand over to. No follower gives up while the leader says that another voter is far behind.

## Test
`random_faults_beside_keys_that_are_damaged_on_every_node_lose_nothing_and_heal`, whose seeds 33 and 39 failed before.

## Cost
One more byte in a heartbeat.
