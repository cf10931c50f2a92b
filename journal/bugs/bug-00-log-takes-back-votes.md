# A flipped bit or a failed fsync silently took back votes and entries

## How it showed
With 0.2.0, one bit was flipped in the log's rewrite queue. The file was cut to its header, and the node came back ready, with an
earlier term and vote. A model review also found, by reading, that a node which exited for a failed fsync would recover the lost write
from the operating system's cache, and build on it.

## Cause
`raft-engine` takes damage in the last file of either queue for a torn write, and the count of writes is only in the other queue. And
Linux keeps pages that it failed to write, marked as clean.

## The fix
A manifest names the files that the log must have, and the synced length of the last rewritten one. A start drops the end of the log
from the cache. [The design](../decisions/a-log-that-lost-writes.md) has the options.

## Tests
`no_flipped_bit_in_the_rewrite_queue_takes_a_vote_back`, `a_missing_file_is_damage` and
`a_start_reads_the_end_of_the_log_from_the_disk_and_not_from_the_cache`, in `crates/replica/src/disk/wal/tests.rs`. No test makes a real
device fail a write.

## Cost
One more file, three more syncs in a purge, and at most two cold reads of 8 MiB at a start. Such a bit costs the node a rebuild.
