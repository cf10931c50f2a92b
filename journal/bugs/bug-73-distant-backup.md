# A backup needed the operator close to every node

## How it showed
In 0.2.0 a backup froze all nodes for two round trips, and gave up after ten tries. Markers have since replaced that. A
test with delays showed that a form was left: a backup never ended if one node was much further away than the others.

## The cause
A round waits 300 ms, or three times as long as half the nodes took. A node that is always later than that never gets its
note in, so the shards that it leads seem to have no leader. A single backup then fails after 30 s, and a following
one leaves those shards behind for good.

## The fix
A node that answers after its round, while some shard lacks a leader's note, counts as late. Rounds wait up to 5 s for
a late node, until it next gets through a whole round in 300 ms. A longer wait for all nodes would have made every frozen
node cost that long.

## The test
`a_backup_ends_and_is_whole_however_far_its_nodes_are`, in the simulator, with up to 1.2 s to one node or 0.9 s to all.

## What it cost
If a late node freezes, one round takes 5 s. At first that was also the most that a node could take. A longer limit for all was not built: it is also how long a follower stays on a connection that a power cut has silenced,
and [rebooted shards wait only 8 s for it](../decisions/backup-as-witness.md). Instead, rounds and connections now wait for each node one and a half times as long as it last took, from 5 to 25 s. Nodes forget a round after a minute.
`a_backup_is_made_although_a_node_takes_over_5_s_to_answer` shows that up to 20 s. The connections' part was not tried on real processes, and a handshake still has 3 s.

## Attempts to break it
In the simulator we tried six more patterns of delay, from just around 300 ms to 4.8 s, each on three seeds, with and
without a dead node. All 36 backups ended and restored whole. The slowest took 41 s, with 4.5 s to both living nodes. The
simulator lacks the command's limit of 30 s without progress, so at such distances a single backup may need repeating.
