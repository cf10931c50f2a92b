# A backup that shows one instant

This design has been replaced: see [following-backup.md](following-backup.md). The part on restoring still holds.

## The problem
Shards refer to each other: an account lists its conversations, and a conversation holds each member's
standing. Copy them at different moments, and a restored conversation can hold a standing whose account
has forgotten the registration. That account's later removals would never reach it, and nothing would
ever notice.

## Options
Only the last was built.

| Design | Why not |
|---|---|
| Copy each shard when its turn comes | The fault above. |
| Copy as above, and repair on restore | The repair would have to know every reference between shards, now and in future. |
| Leaders refuse proposals, then each logs a marker at which replicas pin their state | Right, but it adds a state to every Raft group, and refusals that devices see. |
| **Stop every node's core thread, pin the leaders, go on** | Chosen. Replication and the store know nothing of it. |

The operator opens a connection to every node, tells all to freeze, waits for all, and tells each to
pin. So there is an instant at which every core stood still, and each pin shows that instant. Calls wait
in their sockets for those two round trips, and none fails. A core thaws by itself after half the time
in which its peers would miss it, and the backup then tries again.

A node that the operator can't reach might lead a shard unseen. So a pin counts only if a majority of
its voters were frozen in the same term, which rules out a later leader.

## Restoring
A restore founds a new cluster under the same authority. Its nodes get numbers that no old node had. An
old node that is started by mistake dials the old addresses, finds certificates for other numbers, and
links to nothing. Devices care only about the authority, and carry on.

One trap: devices cached the node list under the map's version, which starts again at a restore, so a
device could keep a wrong list that had the right number. The version is now a digest of the list.

## Limits
Every backup is a full one, and goes through the operator's machine. That suits a cluster of some
terabytes, not one of a hundred. The operator must be near the nodes: within about 50 ms.
