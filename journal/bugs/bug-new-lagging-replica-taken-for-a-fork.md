# A backup took a lagging replica for a fork

**How it showed.** The simulator's `follows` seeds 8082 and 8944, at `6505075`, failed with "the follower saw a fork where there was none". A real follower would have printed `forked`
and kept a `before-fork` folder. No data was lost, but an operator might have restored from that folder for no reason.

**The cause.** Since `0628265`, a fork is reported if a fresh copy finds that the shard lacks records of the last copy. A replica that is behind lacks them too, and the guard for that
compared it with the copy in the last cut. But an increment builds on the newest whole copy, which may be later and in no cut. In seed 8082 the cut's copy began at entry 7 and the newest at 18,
and the next was taken from a node that had just restarted and was still at 7.

**The fix.** The follower remembers where each shard's latest whole copy began, and takes the next only from a replica that has committed that far. If none has, it takes it from any, as before.

We also weighed making no report when the replica is behind the newest copy. That would hide a real fork in the same position, and a false alarm is better than losing the only copy of a message.

**The test.** `a_shard_is_not_copied_from_a_replica_that_is_behind_its_last_copy_unless_all_are` fails without the fix. Both seeds pass with it, but the fix moves their draws, so
[the sweep](../decisions/simulator.md#the-rest-of-that-sweep) says more.

**What it cost.** A copy may wait for a replica that is busy with another, where a lagging one was free. No format changed.

**The rest.** The follower forgot that position when it was started again, and a replica that had committed that far, but not yet applied it, could raise the alarm too.
Both are gone, because missing records no longer count as a fork. [The replica now looks the last cut up in its trail](bug-new-fork-in-a-trimmed-log.md), and refuses if it has not come that far.
`a_backup_that_was_started_again_takes_no_lagging_replica_for_a_fork` was expected to fail until then. The choice of replica above stays, since it saves a full copy.
