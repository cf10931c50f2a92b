# Two sound nodes of three had no majority

## How it showed
Two nodes of three were killed and one was started again. In two situations its replicas said that their disk "may be an old
one", and waited for the dead node:

1. A node had stalled for 300 ms around the kills. That made a test of real processes fail in 1 run of 8 on a busy machine.
2. The logs had been purged since some node was last away. Then 2 to 5 of 12 shards waited. A fresh cluster never shows it.

## Causes
1. In 0.2.0 a peer's word cleared a restarted node, and rules of timing withheld that word. [The counter](../decisions/incarnations.md) had
   already replaced it. `a_stall_beside_two_kills_does_not_keep_the_majority_down` now shows both kinds of stall.
2. `raft-engine` copies old entries to its rewrite queue, but not the command that later trims them. Once the file with that
   command is purged, a start brings those entries back for an idle shard. The log then seemed to end before the state,
   which is what a log that has lost writes looks like.

## The fix
A replica's own record says how far it trimmed. If that is as far as its state, the log has lost nothing, whatever else is in
it. The left-over entries are still removed, since the library panics on the gap that the next entry would leave. That also covers
left-over entries of an older term beyond the state. If the record is behind the state, the replica is in doubt as before.

## Test
`trimmed_entries_that_come_back_do_not_make_the_disk_an_old_one` puts both kinds of entry back into a log, and failed before.

## Cost
None.

## Attempts to break it
A model review ran 600 simulated rounds of random link faults, and then a stall of up to 900 ms beside two or three kills, on busy and idle shards.
It ran 12 more rounds on real folders, each after an absence and 50 MB of log in one shard beside idle ones. Two nodes served every shard each time.
