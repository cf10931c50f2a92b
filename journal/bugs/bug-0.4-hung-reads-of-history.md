# A node whose reads of history hung kept its shards

**Found by** a model that tested [the fix for unreadable leaders](bug-0.4-unreadable-leader-keeps-its-shard.md).

**How it showed.** With one leader's reads of history files held up, a returning device showed none of 50 saved messages in 35 s,
while `status` exited 0.

**Cause.** Each caller had to ask for its read to be timed, and those that read pages of history did not. Nor was the lane timed that
compacts, scrubs and reads for copies.

**Fix.** A replica's store now has the disk's watch from the start, so its loads and its reads of history are all timed. One that takes 5 s makes the
disk count as hung, as does one step of the bulk lane that takes five minutes.

**Tests.** `a_leader_hands_over_for_as_long_as_a_read_of_history_hangs` and `a_disk_counts_as_hung_once_its_compaction_has_hung_for_minutes`,
in `crates/replica/tests/sim/errors.rs`.

**Cost.** Two short locks for each read of flushed history. This was not timed.
