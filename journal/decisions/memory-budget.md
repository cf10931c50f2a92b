# Keeping a node within its memory budget

## The problem
`memory_mib` sizes every cache and queue, so a node was expected to fit. A test wrote 1.4 GB to three
nodes with 128 MiB each, wiped one and had it rebuilt under load. Every node went over.

The first guess was a queue with no bound. There was none: the memory was the allocator's.

| mimalloc | Peak MiB of the rebuilt node, and of the other two |
|---|---|
| Huge pages, freed memory kept for 120 s | 169, 199, 203 |
| No huge pages, kept for 120 s | 123, 155, 154 |
| No huge pages, kept for 0.1 s | 67, 64, 63 |

## Why it was being kept
Each flush frees tens of mebibytes that the next seconds need again. With mimalloc's default of one
second they go back to the system and are faulted in on the message path. At 10,000 messages a second,
one run each on one quiet machine, with the log's write gap at 1 ms and at 0:

| Freed memory | p99 | p99.9 |
|---|---|---|
| Returned after 1 s | 4.5, 5.1 ms | 10.3, 14.2 ms |
| Never returned | 4.0, 3.7 ms | 7.3, 7.6 ms |

That is weak evidence, since later runs on another machine ranged from 5.4 to 14.8 ms with memory kept.

## The choice
From 1 GiB up a node keeps freed memory, and gives it back whenever it is above three quarters of its
budget. Below that it uses no huge pages and returns memory after 0.1 s. The test then passed with peaks
of 75, 62 and 65 MiB, and rebuilt 1,371 MiB in 12 s.

Two smaller causes came from a test of connections that never finish a frame, which once reached 134 MiB
of 128. Their buffers were counted by length, though they grow by doubling. And a small node on a large
machine started a thread, each with its own heap, for every few CPUs. It now uses one CPU for each
32 MiB of budget, and that test then peaked at 87 MiB or less.

## At full size
With [two million accounts](../measurements/full-size.md), nodes took 1,400 to 1,800 MiB of a budget of 1,024. Decoded rows were kept in hash tables that could be a quarter full, and the row cache counted too little for each row.
With both mended (`f158c6a2`), nodes still reached 1,300 to 1,400 MiB. We expected another cache, and gave pairs of nodes different settings within one run, with 9 GB each.

| Nodes, with about 4,000 connections | MiB late in the run | Ten minutes later, under heavy writes |
|---|---|---|
| Default | 1,076–1,297 | 1,238–1,386 |
| A row cache of 32 MiB, in place of 128 | 1,080–1,146 | 1,196, 1,227 |
| 32 MiB of recent history, in place of 128; one node | 1,160–1,204 | 1,271 |
| Freed memory kept for 1 s; one node | 1,130–1,174 | 1,236 |
| No huge pages, and freed memory kept for 0.1 s | 958–1,033 | 930, 962 |

Three nodes were then restarted together. After eight minutes, the two without huge pages had 835 and 848 MiB, and the third 968. Any cost in CPU was lost in the machines' noise.

A node now gives up huge pages for good once it passes three quarters of its budget, so one with little data keeps them. The decoded rows get an eighth of the budget in place of a sixth,
and the row cache a twelfth in place of an eighth (`24014087`). Ten minutes after a start, under heavy writes, the median was then 890 MiB and the most 1,072.
The index of a log that is kept for a lagging replica is still outside the budget, and can add about a tenth.
