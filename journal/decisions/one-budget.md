# Every bound from one budget

## The problem

At `memory_mib = 128`, a node with a bucket took 224 to 232 MiB, and an overloaded one up to 290. The goal is 160 and the program's code.
We sampled one allocation in each 128 KiB with its stack, and listed what was alive whenever resident memory reached a new peak. That build was never committed.

| Found | Size |
|---|---|
| A step of regrouping gathered 32 MiB whatever the budget, in a buffer that doubles. The bucket's outage only came at the same time. | 49 MiB |
| Threads, tables and part-filled pages, which do not shrink with the budget | About 65 MiB |
| With texts of 64 kB, 65 MiB of live blocks held pages of 0.5 and 4 MiB in many threads and sizes | 150 MiB or more |

## What each step gained

Three nodes of one core, offered two to three times what they save, for 20 to 40 s. The figures are the highest peak of the three, less the program's mapped code, in MiB. Each is one run, on a busy machine.

| At 128, where the goal is 160 | Bucket and outage, one node | Usual texts | Texts of 64 kB |
|---|---|---|---|
| Before | 140 to 190 | 218 | Not run |
| All bounds from the budget, and less to share out on a small node (`dd5703e6`) | About 95 | 154 | 223 |
| Blocks over 8 KiB from one heap of the C library's (`7ae16bf4`) | | 121 | 150 and 174 |
| Its holes are returned once the node is past its budget (`ee7ff3df`) | | | 181, with 147 and 146 on the other nodes |

The last step showed no gain with texts of 64 kB, which still miss the goal in some runs. With texts of 16 kB and a bucket that falls silent, the last two steps took 234 to 145, though the second run had 300 accounts and the first 1,000.
With the third row's build, 256 took 276 with texts of 16 kB, and 1,024 took 846 with texts of 64 kB.
The overloaded nodes saved 9,600 usual texts a second before, 7,600 after the first step and 9,100 after the second. That is within this machine's noise, so the cost of smaller caches is not known.

## Options that lost

| Option | Verdict |
|---|---|
| `mimalloc` returning memory at once, or also keeping no full pages and collecting a hundred times as often | 22 of 272 MiB with usual texts, and 50 and 82 of 327 with long ones. Not enough, and on top of the C library's heap only 12 and 18. |
| Shedding by resident memory | Not built. Holes do not close when load falls, so a node would go on refusing. |
| Bounds that fit even if all are full at once | Not built. They add up to about 1.8 times the budget, so flushes and caches would have to halve at the default, which we could not measure at the full size. The test adds the caches to the queues of one kind of overload at a time. |

## What is still not from the budget

Each replica's unapplied commands (4 MiB), its cache of the log (256 KiB) and its writes that a bucket's backup has yet to take (a second's, and at most 64 MiB). The answers that many accounts have open are bounded
for each account and by their number, and by bytes only once they reach a socket's queue.
