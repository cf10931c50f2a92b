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

**What is left.** If space runs short only after the start, the earlier backlog is not spared. A stopped follower's hold counts together
with a replica's, so a long one has both dropped.
