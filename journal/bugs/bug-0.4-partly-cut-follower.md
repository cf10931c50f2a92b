# A follower that reached only some nodes began no quarantine

**Found by** a model that checked fixes. It is partly open.

**How it showed.** A follower lost its way to three nodes of five. Devices were removed, and then all nodes died. The restore began no quarantine, and 2 or 3 of 16 removed devices read a new message.

**Cause.** The follower took a shard whose leader it could not reach for one that had stopped, for any length of time. So it still counted as [one that saw the end](bug-0.4-old-followers-backup-readmits-the-removed.md).

**Fix.** If a shard has had no leader in reach for 2 s, and a replica's commit index still rises, the follower counts as left behind until its next whole cut.

**Test.** `a_shard_that_commits_without_a_leader_in_reach_has_left_its_follower_behind`.

**Cost.** A replica that returns with more entries amid a real outage can cause a needless quarantine.

**Left open.** The follower learns nothing if no replica in its reach commits. `known_issue_a_follower_that_reached_no_replica_of_a_shard_is_doubted` shows that. Doubting every shard that is behind for 8 s would close it. We did not build that, since nearly every restore after the loss of some shards would then begin a quarantine.
