# A lane reads what the page cache has

## The problem
At [the full size](../measurements/where-the-time-goes.md#the-fourth-run-the-whole-target), commands waited for the disk 27,000 times a second, although the nodes hardly read from it. A miss in the tree's own cache went to [a reader thread](reads-off-the-core.md) and back.
A model that profiled speed found that the read took 0.03 ms, and the trip 3.5 ms on a noisy machine. Its prototype read with `RWF_NOWAIT`, but needed ten lines in a copy of `lsm-tree`.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Patch `lsm-tree` | The project would keep a copy of a library. |
| Ask the kernel whether a whole table is cached, and then read it in the ordinary way | One missing page sends all of a table's reads the slow way, and a page can go between the question and the read. |
| Give the library an empty file, and take the block's place from the text of its error | It is the shortest, but an error's text is no interface. |
| A larger cache | State will always outgrow it, and the page cache holds the same bytes. |
| **On a miss, walk the table's index with the library's public blocks, put those into its cache, and read again** | Chosen. The walk only fetches. Every answer still comes from the library's own read, so a mistake in the walk costs a miss and nothing else. |

A block is read with `RWF_NOWAIT`, and a table is opened with `RESOLVE_CACHED`. Any failure is the old miss, so only a reader thread ever judges a disk, and other systems work as before.
A block over 64 KiB and a scan of over 24 fetches still go to a reader, so a read costs a lane a bounded multiple of a cached one, and a turn's own bounds hold.
Linux may queue a read for a page that it lacks, and a full queue can make that wait. So one refusal that takes over 5 ms ends all tries for 10 s.

Two smaller changes came in the same commit, `5b65b9f4`, and were not timed apart. A send's dry run now asks for `LeastSenderSession` with its other rows. Standbys and checks of roles no longer read up to eight rows of secrets for an answer that they throw away.

## Measured
Three nodes with two lanes, 21 shards and `memory_mib = 96` held 12,000 lean accounts, at 870 sends and 260 returns a second. The two builds took turns on ten cores of their own, without link-time optimisation, while other work filled the machine's other 22.
Each cell has three runs of 20 s. None was void, and none had a violation.

| | Before | After |
|---|---|---|
| Wake-ups of reader threads, set-up included | 39,812; 37,361; 37,201 | 850; 916; 910 |
| Wake-ups of all other threads, thousands | 513; 448; 469 | 393; 392; 395 |
| A return: p50, ms | 8.0; 7.8; 7.8 | 5.9; 5.9; 6.0 |
| A return: p99, ms | 14.7; 14.5; 14.3 | 8.7; 8.8; 8.9 |
| Shown: p99, ms | 11.0; 10.8; 10.7 | 10.7; 10.7; 10.7 |
| The nodes' CPU for a send, µs | 2,462; 2,343; 2,290 | 2,257; 2,272; 2,346 |

**We expected a fifth of the CPU, as the prototype had saved, and the gain is within the noise.** The prototype ran where a wake-up was dear, and here it is cheap. For the same reason a message gains nothing here.
What remains goes to readers for history, which is not in the tree. We did not try a disk whose queue is full.
