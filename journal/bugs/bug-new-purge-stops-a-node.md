# A purge of the log stops a node

This is open, and was seen once. Three nodes with two lanes each were making the lab's circles on an overloaded machine, with their data in memory. They kept finding each other slow or silent.
One stopped with "the disk failed: the log could not be synced", and ran again when it was restarted.

No sync had failed. `raft-engine` 0.4.2 had panicked in `MemTable::rewrite` (`memtable.rs:455`), under `purge_expired_files`. `Files::writing` in `replica`'s `disk/wal.rs` takes every panic for a failed sync.

The assertion says that the entry before those being moved has been moved already. Our guess, from reading the source, is a race. A purge lists a shard's old entries, and moves them in batches.
If a new leader's append overwrites some of the first batch meanwhile, the library leaves those where they are, and the next batch then fails the assertion. We have not reproduced it.

A test would overwrite the tail of a shard's old entries, several batches long, during a purge.
