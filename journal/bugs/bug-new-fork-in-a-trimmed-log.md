# A backup dropped what only it had, after a fork in a trimmed log

**How it showed.** A model review found it. All disks are put back while no backup runs, and the nodes trim their logs before it returns. The backup copied the shard again, reported
nothing, and deleted the log that held the only copy of the lost messages. [An earlier fix](../decisions/following-backup.md#telling-two-logs-apart) caught it only if a lost message was in a copy, and
[raised false alarms](bug-new-lagging-replica-taken-for-a-fork.md).

**The cause.** The backup knows the running hash at its cut. Only the entries that follow could tie that to the shard's present hash, and those were trimmed.

**The fix.** A shard keeps four bytes of its running hash after every command, 256 commands to a key. This *trail* is replicated state, so it outlasts trimming, restarts and moves. The cut records each shard's count of
commands and its hash. A replica that is asked for a copy says whether its trail has that, and refuses if it has not applied that far. If the leader itself is short of the cut, that is a fork at once.
The comparison of records is deleted, so one rule is left. A fork goes unnoticed once in 2^32 times.

These other ways were only thought through.

| Way | Why not |
|---|---|
| Compare the shard's last message at the cut | It misses a lost removal or block, and whatever the leader had committed but not applied. |
| Each node notes on its disk what it gave the backup | The note does not move with a replica, so moves would raise false alarms. |
| The backup has the shard log a receipt for each cut | It adds an entry and a round trip to every round. |

**The tests.** `a_backup_reports_a_fork_in_a_trimmed_log_if_only_its_log_has_a_lost_message` was expected to fail until now. `a_backup_reports_a_fork_in_a_trimmed_log_that_has_lost_no_message_but_a_block`
loses no record at all. `a_shard_knows_every_moment_that_it_has_been_through_and_none_of_another_history` covers the trail's pages, and the store's tests compare its keys between replicas that flush, restart and undo at different times.

**Attempts to break it.** An independent model tester found a false alarm that the fix had brought in, on real processes. A restore raises a shard's count of commands with no command, so the trail had nothing at that
place. A backup whose cut lay there, since the shard had been idle, was later told of a fork. A place with no step now counts as passed, because every history of the shard shares it.
`a_backup_that_began_right_after_a_restore_reports_no_fork_in_logs_that_were_trimmed_since` fails without that.

**What it cost.** A shard stores four more bytes for each command, for good, and rewrites a key of up to 1 KiB at each flush. Beginning a copy may read one key from the disk on the node's core. The manifest of a backup
and the order that asks for a copy have new fields. Earlier data and backups are read as before.

## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.
