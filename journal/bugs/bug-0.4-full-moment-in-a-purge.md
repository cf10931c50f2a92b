# One failed write in a purge crashed the node later

**Found by** a model that tested replication with injected disk errors.

**How it showed.** After one purge had run out of space, the next send to a quiet shard ended the node with "the log
could not be synced".

**Cause.** After a failed purge the log is opened again. That brings back entries which were rewritten and later trimmed,
once the trim's file is gone. A start removes them, but nothing did so under running replicas, so the next append left a hole.

**Fix.** The log compares each slot's entries before and after it is opened again. Its next write begins by trimming
those that came back, and it remembers them until such a write succeeds.

**Test.** `trimmed_entries_stay_trimmed_when_the_log_is_opened_again_in_use`, in `crates/replica/src/disk/wal/tests.rs`.

**Cost.** One uncontended lock for each write to the log.
