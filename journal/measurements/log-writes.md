# What one write to the log costs

## The problem
A message waits for two fsyncs that overlap, the leader's and a follower's. At 10,000 messages a second on
three nodes they are also a large part of its CPU: the log thread alone took 51 µs a message.

## Fewer writes
All of a shard's waiting commands become one Raft entry, made only when the log is free, and all groups share
one write. The leader needs its own write before it applies, so holding commands back until then delays little.
`write_gap_ms` also keeps writes a millisecond apart. Five alternating pairs on a quiet machine, at 10,000 a second:

| Gap | p50 | p99 | Server CPU a message |
|---|---|---|---|
| 0 | 1.9-2.2 ms | 3.7-14.8 ms | 454-486 µs |
| 1 ms | 2.3-2.9 ms | 4.0-9.2 ms | 393-458 µs |

The guess was that no gap would take up to 2 ms off p99. It takes 0.6 ms off p50, leaves p99 within the noise,
and costs 9% more CPU, so the gap stays. It now doubles under load, and entries no longer wait for it to go to
followers: see [keeping-a-beat.md](../decisions/keeping-a-beat.md).

## Cheaper writes
The log was first set to small files and an early purge, to keep it small, with `raft-engine`'s file reuse
left on. The wrong guess was that reuse then worked. It keeps one and a half times the purge threshold less
the live files, which here was none. So every write went to new blocks, and each fsync also committed the
file system's journal:

| A 6 KB write and its sync | p50 | CPU | Context switches |
|---|---|---|---|
| To newly allocated blocks | 236-258 µs | 70 µs | 3.9 |
| Over written blocks | 132-149 µs | 45 µs | 2.0 |

Raising the threshold until reuse works means about 100 MiB of log on every node, and none reused until that
much has been written. Instead the log's file system keeps up to five purged files as spares, and writes one
full of zeros in the background when it has none. The spare also replaced a ballast file as the room for votes
on a full disk. The log thread went from 51-54 to 40-44 µs a message.

Since [bug 61](../bugs/bug-61-planted-batch.md), each purge fills about four files with zeros. Synced whole, they held the log's own syncs for 8 to 32 ms, on all nodes at once.
The zeros are now synced every 256 KiB. A trial of that on `ed98e36`, at 10,000 sends a second for 6 s, took the p99 from 22-31 ms to 12-17 ms in four runs each.
Over 29 s it was still 25 ms, because compaction and regrouping stall the log too.

## Pacing the other writes
Segments and tables are now synced every 256 KiB as well, which covers flushes, compaction and regrouping. `lsm-tree` syncs a table only at its end, and gives out no file. So its
compaction filter counts the bytes, and the newest tables are opened again by name. The scrub only reads.

The commit "Try pacing and staggering background writes, behind switches" has all the variants. Each ran `versus steady` for 36 s, three times in turn, with three nodes on one disk. No run was void or had a violation.

| Variant | p99, ms | p99.9, ms | µs a message |
|---|---|---|---|
| Paced zeros alone | 22.6, 23.6, 18.8 | 42, 51, 35 | 306-314 |
| **Every write paced** | **18.0, 18.2, 15.8** | **29, 24, 21** | 312-313 |
| Each node flushes at another size | 20.2, 18.9, 21.2 | 26, 25, 73 | 309-310 |
| Both, and 2 ms of rest after each step of a segment | 17.4, 21.1, 14.2 | 26, 64, 19 | 313-317 |
| No flush at all, as a floor | 16.6, 13.1, 12.6 | 24, 16, 16 | 294 |

Pacing took 3 to 5 ms off the p99 in each round, which is a little over half of what background writes cost. We expected more from staggering, since a majority would then be clear at each moment. It gave the two worst tails.
These nodes share a disk, so that may only spread the harm, and separate disks were not tried. The floor shows that the goal of 10 ms is out of reach here by pacing: the median alone is 7.5 ms, and [the beat](../decisions/keeping-a-beat.md) is much of that.

## A lagging replica
A node that is away pins every log file, and `raft-engine` answers that by copying live entries forward. No
purge is now asked for while a group holds a backlog. When the node returns, old entries are read on the core
thread, and each costs a read of the whole write that held it. They are read in slices of 96 KiB a
millisecond, which also caps how fast a leader can catch its followers up.

## Two defects that a model review found in this
Both came from reading `raft-engine`'s source, after the full-disk fault test had passed.

- Out of space with no spare left, it creates its next file, fails to write the header, and goes on in the old
  one. After a later crash the old file's unfinished end was no longer the log's end, so it counted as damage and
  the node started empty. The stub is now removed when the write fails.
- After a crash just as a file is started, it continues that file in its first format, whose checksums don't cover
  the file's number. Its own reuse skips such files and ours did not, so a second such crash could replay old votes.
