# A restore undoes removals, and a backup dies with one node

## How it showed

In 0.2.0, a device or a member of a group was removed after the backup, and the cluster was restored. A contact wrote before the
remover was back, and the removed one read it. Every message since the backup was lost too. In a third script one node was killed
during a backup, and the backup was given up.

## The cause

A backup was one instant, taken by freezing every node and copying everything. Only a device knew of a later removal, and it could be asleep.

## The fix

`cluster backup --follow` keeps a copy of each shard and its log, and takes five cuts a second. A removal is confirmed only once that
backup holds it, and says so if the backup has stopped. A single backup is a follower that stops at its first cut, so it takes a failed
copy again from another node. [A backup that follows](../decisions/following-backup.md) has the design. After a restore from an older backup, devices bring
[facts](../decisions/facts-after-a-restore.md) and [changes of members](../decisions/groups-after-a-restore.md) back.

## The tests

- In the simulator: `a_restore_from_a_following_backup_loses_no_confirmed_removal` and `a_removal_or_a_leaving_is_answered_only_once_the_backup_has_it`.
- On real processes: `a_restore_from_a_following_backup_loses_two_seconds_at_most`, `a_backup_follows_through_the_death_of_a_node_and_its_own`
  and `a_single_backup_outlasts_the_death_of_a_node_that_it_copies_from`.

## What it cost

A removal waits for the next cut, and for 8 s if the backup has just died. The backup's folder has a new format, and the old ones still restore.
[The figures](../decisions/following-backup.md#figures) give the cost to sends.

## What is left

A backup that does not follow still lacks what came after it, until a device that knows connects.
[A quarantine](../decisions/roll-call-after-a-restore.md) now covers most of that time.
