# A pass over old history goes by the index

## The problem

In [the fourth run](../measurements/where-the-time-goes.md#the-fourth-run-the-whole-target) the bucket's threads took 41 of the nodes' 87 cores. A leader looked through all its conversations every 20 s for history to move, and found almost none.
For each of a conversation's logs it read the floor and sought the last record backwards. It then read the records, only to find that they were under 8 KiB.

## The options

| Option | Verdict |
|---|---|
| Look at a log's kind before the seek. | It saves two seeks of four, and still reads every short conversation. Not built. |
| Keep a list of the conversations that can move, in the shard's rows. | Every send would pay for a job that runs once a day, and it changes what a command writes. Not built. |
| Keep that list in the leader's memory. | A new leader needs the whole pass anyway, so there would be two ways. Not built. |
| **Step through the index, which has each run's positions and length.** | Chosen. It needs no seek, no record and no new state. A log is read only if its runs have 8 KiB, and a log of seals only if they are of more than one key. |

A pass still grows with the conversations, but by about a microsecond for each. The index counts runs that have moved until a sweep drops them, so such a log is read once more for nothing.

## What it gains

Three nodes had 36,000 lean accounts on 64 shards, a wait of 20 s, MinIO, and no device. These are seconds of CPU in 40 s, from one run each at a load of 80.

| | `5eabd75b` | Now |
|---|---|---|
| The bucket's threads | 19.0 | 0.45 |
| Of that, the passes | Not counted apart | 0.09 |
| The backup's age afterwards, ms | 788 | 613 |

## Priority

We took those threads to have the niceness of gateways' workers, 4. They had 8, since a thread inherits its starter's and then added its own. Passes, comparisons and the reads of a copy now have that of flushes, 10.
That is a small step, and we did not time it by itself.

The packs stay at 4. They are the backup's promise of 2 s, and they share their connections with the ledger, for which a removal waits.
