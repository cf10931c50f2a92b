# A leader that could not read kept its shard

**Found by** a model that tested replication with failing reads.

**How it showed.** With errors or hangs in one node's reads of its tables, `sync` failed for as long as the test ran,
while `status` exited 0.

**Cause.** Only failed reads of commands and the scrub were counted, and no read was timed.

**Fix.** Each load for a query or a command is timed, and one that failed is repeated at each tick until it works. The
node counts its disk as hung after 1 s of failures, or 5 s in one read. Merely counting failed queries would not do,
since a node that has handed over gets none. Reads of history, and compaction, needed [another fix](bug-0.4-hung-reads-of-history.md).

**Test.** `a_leader_hands_over_for_as_long_as_a_querys_read_would_fail`, in `crates/replica/tests/sim/errors.rs`, and
the test in `crates/replica/src/read_watch.rs`.

**Cost.** Two short locks for each read that misses the cache.
