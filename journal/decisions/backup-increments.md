# A further backup that adds only what is new

## The problem
A backup that had fallen behind the nodes' logs copied its shards again in full. The logs hold 1 GiB, which is minutes at the target, so every nightly backup was
a full one. A following backup had a milder form of it. Fresh copies were so costly that it let its log grow as large as all its copies, and each node of a restore reads that whole log.

## Options
| Option | Verdict |
|---|---|
| Keep the log, and make it smaller | It measured 1.3 bytes for each byte that a replica gained, since commands spell out what a record leaves implied. It does nothing for a backup that is behind. |
| A log file for each shard, so that a node reads only its own | 256 syncs in each round of 200 ms. Not built. |
| Skip other shards' chunks in the one log | At the mean rate a chunk is about 1 KB, so the disk reads them all anyway. Not built. |
| Send all keys, and only the new records | After a year the keys are several times a day's messages. Not built. |
| **Speak the replicas' own protocol for copies** | Chosen. The receiver sums up what it has, and the sender answers with the difference. |

A replica makes its summary from its store. A folder of files has none, and reading 170 GB to sum up a shard would defeat the purpose. So each copy leaves an inventory, which is all
its summaries in order, and the next copy streams through it with a window of 4,224 entries.

An increment names the file before it. If the manifest listed them all, it would reach megabytes within a year, and it is rewritten five times a second.

With cheap fresh copies, a follower takes them once its log is a 64th of the copies. On 24 nodes, each of which restores an eighth of the data, the log then adds 12% to what a node reads. That figure is calculated.

## Measured
One run at `0195667`, with three nodes and 12 shards, under `steady.toml`'s traffic at a fifth of its scale and on a new seed. The nodes kept no log. In each pause, one folder was extended and a new one was made.

| | First pause | Third pause | Growth |
|---|---|---|---|
| A full backup | 164.8 MB | 227.6 MB | 62.9 MB |
| The extended one | 164.2 MB | 233.8 MB | 69.6 MB, or 1.11 times. Before, it fetched everything again. |
| Inventories, in either | 17.9 MB | 22.4 MB | |

Restoring the extended folder onto twelve nodes, each of three nodes opened files of 56.7 to 57.7 MB, which is 24 to 25% of it. Each holds a quarter of the shards. A file is read twice, since it is verified before it is used.

The full backup of the second pause came out at 237 MB, more than the third. It had 47 files where 27 would do, so it seems to have run into the next burst and to have been overtaken by the trimmed log again and again.

## What it gives up
A full copy used to replace a damaged file sooner or later. Now an old file is read only by `verify` and by a restore.
