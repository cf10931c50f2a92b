# Regrouping history, and copying only what is lacking

## The problem
Every earlier figure came from a young store with dense conversations. In a year-old one nearly each record is alone in its flush. The lab's aged store
(`cc4457a`) showed 0.86 reads for each message and 14 bytes of index for each record, at 5 and at 50 million records. A node that missed 20 MB was sent
16 times that, which was the whole shard, and any hiccup began the copy again. One bad checksum cost a whole replica.

## An engine, or tiers of our own
Both were built, and measured on the same stores. Writes include keys, index and compaction, and count the log as one.

| | Reads a message | Writes a byte, at 5 million | At more |
|---|---|---|---|
| Segments, never regrouped (`cc4457a`) | 0.86 | 2.5 | 3.0 at 50 million |
| Records in the LSM tree, leveled, with blocks of 32 KiB (`1153f02`) | 0.010 | 6.7 | 8.3 at 15 million |
| Four tiers of segments (`390d4fc`) | 0.032 | 4.0 | 4.9 at 50 million |
| The same, keeping the last 128 runs read (`8675380`) | 0.015 | | |

The engine reads best and needs the least code. But it is past five writes at 1.5 GB and still climbing, with 3,000 times that to go. It would also put history where
one bad table costs the whole node, and in a tree whose choice of compactions is quadratic in its tables. Only leveled compaction in `lsm-tree` was tried.
RocksDB's tiered compaction would write less, at the price of a C++ build and of the same shared fate.

## Files need not be identical
A model review suggested files that are cut at agreed log indexes, so that all replicas have the same ones, to copy and repair by. That was ruled out on paper:

- A replica that missed 1 MB, while the others merged it into a file of 2 GiB, would need that file. So something finer than files is needed anyway.
- Replicas of 0.2.0 have flushed at different places, and their records carry no index. Agreeing on the first file would take a command in the log.
- Sizes and the format would become part of the replicated state, and a node short of space could not put off a merge.

Records are identical already, and a log is only added to. So the receiver says where each of its logs ends, and the sender sends the rest. An absence, a broken link, a new
leader and a restart are then one case, with no progress to record. A damaged run is fetched by its log and positions. And since the tree stays the index, there is no new file format, and
0.2.0's history is simply one more generation to move.

Each generation has its own range of keys in the index. With one range for each tier, every move would step over the tombstones of all earlier ones.

The last record of each log is compared by digest, because after `trust-disk` a replica can hold records that its leader never had. Keys change and vanish, so each is compared by digest.

A node that was given up used to come back to other shards than those on its disk. The map's leader now remembers 64 maps, in memory only, and reuses the placement of the last with the same active nodes.

## What went wrong
- **A node lost its whole tree in the first chaos run with a migration.** While one compaction ran for 45 s on a starved thread, a writer's own found nothing to do, and 680 fresh tables piled up. `lsm-tree`
  stores their number in one byte, so the next start called the tree damaged. The fault was old, and regrouping writes often enough to reach it. Writers now wait at 64 (`c803ef3`).
- In that run a copy took 100 s. Its parts share a thread with regrouping, and could each wait for a step. During a copy there is now one step for each flush. The run also kept too short a log, so the two causes were not told apart.
- Chaos first kept only 1 MiB of log, to force copies. That is less than the log's least size, so it was trimmed at every flush, and the following backup copied shards 586 times.
- I expected sorted history to need about 0.01 reads a message. It needed 0.03 to 0.06, because a page reads a whole run again for each key record and seal. Hence the small cache.
- Fuzzing the frames found two that stopped a node: a copy with no voter or with a member named twice, and a question that named term 0 beyond the log.
- Eleven guards were removed in one build. Ten tests failed. The one for snapshots did not, since it dropped them in only one order.

## Misses
| Goal | Attempts | Cause |
|---|---|---|
| A rebuild at 500 MB/s | Sorted runs, written straight to the top tier: 113 MB/s against 76, at the default limit of 64 MiB/s a sender | Each part waited for its own write. [Later attempts](rebuild-speed.md) mended that. |
| A further backup at 1.2 times the new bytes; each node reads its share of a restore | None at the time | [Increments](backup-increments.md) came later. |
| Memory capped at a tenth of the data | Not run | Reads were counted as system calls instead, which no cache lowers. [Later runs](../measurements/earlier-figures.md#performance-of-a-year-old-store) had the cap. |
| Each byte written at most five times | 4.9 with one seed and 5.1 with another, at 50 million records | The log and four tiers make five, and keys and index come on top. |

Also left as they were: a damaged table, which [is now salvaged](salvaging-the-tree.md). Erasing a replica frees its keys only as compaction reaches them. The choice of compactions is still
quadratic, though on a twentieth of the index. A node that returns only after it was replaced is sent little, but the copies that replaced it were made all the same.

The memory that grows with the data is the tables' top-level indexes, which [now come out of the row cache's share](memory-budget.md). The slow choice of a compaction has no such test.
It happens inside `lsm-tree`, which does not count its steps, so only a clock and thousands of tables would show it.
