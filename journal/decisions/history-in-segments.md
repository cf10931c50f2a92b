# History in the LSM tree, or in segments

## The problem
History is nearly all that a node stores, and is never changed. The goal is 250 B per message and
replica beyond the plaintext. The store's own record takes 192 of those, which leaves about 55 for
everything under it. CPU is as tight: about 60 µs a message for the whole system, over three replicas.

## The two designs
Both keep recent writes in memory, covered by the Raft log, and flush them sorted as one ingested
table. So neither pays for a second journal or a memtable.

- **Tree** (commit `1a26a55`): one `fjall` keyspace, with values over 128 B in blob files.
- **Segments** (commit `3638207`): one conversation's records from one flush go side by side into the
  replica's append-only file. The tree gets one small entry per such run.

`cargo bench -p lanternpost-replica --bench history`: one node, 48 shards, 3 million records of 400 B,
Zipf(1) over 200,000 logs, every record read back checked. Three alternating runs each, on a 32-core
EPYC VM with a load average of 40 to 65, so the times are high and only the comparison counts. Reads
came from the page cache.

| | Tree | Segments |
|---|---|---|
| Bytes beyond the record | 95.9 | 9.8 |
| CPU a record: Raft, log, flush and compaction | 9.4-10.6 µs | 5.8-7.0 µs |
| The same per replica, three nodes (one run) | 10.3 µs | 8.2 µs |
| Reading the busiest log, a record | 2.2-2.7 µs | 0.27-0.33 µs |
| Reading logs of about 270 records, a record | 2.7-3.3 µs | 0.39-0.60 µs |
| Reading one last record | 20-28 µs | 21-37 µs |
| Start, with 1.2 GB stored | 13-14 ms | 27-87 ms |

Segments won. The tree alone breaks the byte budget, and with real records it was worse still (140 B),
since rewritten state shared blob files with history and was not collected. Segments also make dropping
a replica the removal of a folder, and confine a flipped bit in history to one shard.

## What it costs
- A flush syncs one file per shard instead of a few in all. Flat out on three nodes, flushing took 6 µs a
  message with 48 shards and 31 with 256 (one run).
- A quiet conversation has one record per run, so 9.8 B is for skewed traffic; a run of one pays for a
  whole index entry. Read cold, it costs one disk read per message. Nothing regroups old runs.
- The slower start is the check of up to 64 MiB of tables, described below.

## Leaving fjall for the tree under it
With its journal and memtable unused, `fjall` added only threads. Reading `lsm-tree` 3.1.10 showed three
things that are easier to deal with directly:

1. It stores its manifest's checksum and never checks it. The manifest holds each ingested table's
   sequence number, so one flipped bit could bring old values back silently. It is now checked at each
   start. The random bit-flip test had passed without this; the source gave it away.
2. Every read takes a lock that a flush holds across five fsyncs, and the core thread reads. Reads now
   go to a version pinned after each change. That uses items hidden from its docs, so the version is exact.
3. Compaction is now a job like any other, so a damaged table or a full disk comes back as an error.

One tree per replica would have confined all damage to one shard. It was not built: each ingestion is
seven fsyncs, so 48 shards would need about 340 per flush, on the disk that the commit path syncs too.
The price is that a damaged table rebuilds the whole node. Checking the newest tables at a start makes
that happen then, rather than at some later compaction.

Old runs are now regrouped, and a damaged one is repaired by itself: see [regrouping-history.md](regrouping-history.md).
