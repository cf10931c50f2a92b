# Bug 72: one bit in a finished log file failed every start

## How it showed

In 0.2.0, a flipped bit in the last write of a log file that was no longer the newest made every start exit with "the
disk failed: ftruncate". A bit in the write before it moved the data to `damaged/`, and the node was rebuilt.

## The cause

`raft-engine` tries to cut a bad last batch off any file, but opens all except the newest for reading only. The error
from that was passed on as a failure of the disk.

## The fix

The first version of 0.3.0 already had it. `LogFile::truncate` reports an attempt to cut a finished file as damage.
Opening those files for writing would have been wrong: the batch would vanish from the middle of the log, unnoticed.

Since [bug 4](bug-04-passing-write-error.md), a file that could not be *read* is neither cut nor called damaged.

## Test

`a_flipped_bit_at_the_end_of_a_finished_file_is_damage`, in `crates/replica/src/disk/wal/tests.rs`.

## Cost

None. The bit still costs that node all its replicas, which stay in `damaged/` while they are rebuilt.

## Attempts to break it

A model review flipped one bit at each of 241 places in a finished file of the log and in the rewrite queue's file: in the header, the first writes and the last bytes.
It also cut each file short at five lengths. Every opening reported damage. None failed otherwise, and none opened with less than was written.
