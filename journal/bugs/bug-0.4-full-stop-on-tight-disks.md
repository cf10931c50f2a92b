# On nearly full disks, a stop of all nodes cost a replica

**Found by** a model that tested the operator's tools.

**How it showed.** With 22 MiB free, one node missed eight texts and the others restarted. It did not catch up. In 0.4.0 it did.

**Cause.** A replica did not know the size of what it had flushed before its start, so a crowded log
[spared](bug-0.4-restart-on-tight-disks.md) none of that.

**Fix.** If the log takes over half of its room at a start, each replica reads its backlog to learn the size, up to the most that
could be spared. A first try read at most 64 entries, on any disk. It passed on real processes, but failed in the simulator, where
the backlog was thousands of entries in about 50 KB.

**Test.** `a_node_that_missed_little_catches_up_on_tight_disks_after_the_others_restart`.

**Cost.** A start on a tight disk reads up to 4 MiB for each shard that has a backlog. This was not timed.

**Three more forms** were found by reading, and each has a test in the same file that failed before its fix.

| Form | Fix | Test |
|---|---|---|
| Space ran short only after the start, so the earlier backlog was not spared. | While a replica is behind, each flush notes the backlog's size under a new key, which older programs ignore. | `a_short_backlog_is_kept_if_space_runs_short_after_a_restart` |
| A stopped follower's long hold counted together with a replica's, and both were dropped. | The follower's gives way first. | `a_short_backlog_is_kept_when_a_followers_long_one_is_dropped` |
| `status` named a copy that did not fit only if the node had no replica of that shard. | It also does for a replica that has got no further since the refusal. | `a_replica_that_is_too_far_behind_says_that_its_copy_does_not_fit` |

**What is left.** A restart forgets how far a dead replica had come, so a follower's long hold still takes the replica's backlog with it then. And a node that has missed more than the others can spare needs room for a copy.
