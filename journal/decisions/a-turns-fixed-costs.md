# A turn's fixed costs

## The problem

A send with its share of returns cost about 1,280 µs on six nodes, against a goal of 700, and 2,900 µs [at the full size](../measurements/where-the-time-goes.md).
[The profile was flat](cold-turns.md), so we looked for work and wake-ups to remove. **The goal is still missed.** Two changes saved something that we could measure, and two did not.

## Where the time goes

These are profiles of `5e351984` with call stacks, built without LTO, on 14 vCPUs of a busy Zen 3 machine that also ran the generator. Each node had one lane, and the workload was `peak-on-one-machine`.
Each column is one run. The machine has no hardware counters. The limits are [the earlier ones](cold-turns.md#where-the-time-goes), and the parts are summed from the call tree to within about a point.

| Share of the nodes' CPU | 6 nodes, 610 sends a second each | 18 nodes, 170 each | Limit, µs |
|---|---:|---:|---:|
| Applying, with dry runs, and the rest of Raft's host | 16% | 14% | 12 |
| Parsing peers' frames, and stepping Raft | 4% | 6% | |
| Queries, of which a return's two looks at its role are 1.6 points | 4% | 3% | 18, with the next two rows |
| Rounds, without their packets | 2% | 4% | |
| Gateways: routing, inboxes, pushes and answers | 11% | 8% | |
| The kernel's sending and receiving | 10% | 13% | 44 |
| TLS records | 6% | 7% | 8 |
| Entries' and sign-ins' signatures | 5% | 4% | 26 |
| Handshakes | 12% | 7% | 54 |
| The log | 6% | 10% | 18 |
| The rest, with sleeping, waking and flushes | 24% | 24% | |
| **µs a send** | **1,633** | **2,665** | **about 180** |
| Times that a thread was scheduled, for each send | 5.1 | 14.6 | |
| Delay: p50; p99, ms | 10.4; 23 | 14.5; 64 | |

On six nodes, no lead that we had was worth over 2%, except for contacts' facts, which are spread over five rows. A large cluster costs more because each step of a send has a wake-up, a packet or a sync to itself.

## The beat begins sooner. Kept

A node kept its whole beat of 1 ms from 400 entries a second. The peak gives each of 36 nodes 290, so they kept under half of it, and synced their logs every millisecond. The whole beat now holds from 200.
As before, a node that works for under a quarter of one thread's time keeps none.

These are runs of 8 s on an otherwise idle machine of 32 vCPUs, without LTO, and with two fifths of that workload's people. All were valid, and none had a violation.
**The host was busy in all but the first row,** so only that one is firm. "After" also has the two changes that were taken out again, and the code was in small pages throughout.

| Nodes × lanes; sends a second each | µs a send, before | After | Times scheduled a send | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 24 × 1; 217 | 2,850; 2,834; 2,758 | **2,309** | 22 → 16 | 4.6 to 5.0 → 6.8 | 51 to 54 → 54 |
| 18 × 2; 289, as at the full size | 3,033; 2,885; 2,760; 2,805 | 2,485; 2,138 | 14 to 24 → 15 to 16 | 6.3 to 16 → 8.3 to 9.5 | 57 to 76 → 57 to 60 |
| 12 × 1; 173 | 2,712; 3,119 | 2,766; 2,555 | 22 to 24 → 19 to 25 | 2.6 to 3.7 → 3.4 to 5.7 | 16 to 19 → 16 to 20 |
| 6 × 1; 347 | 1,682 | 1,770 | 10 → 7 | 5.7 → 8.5 | 11 → 15 |

The first of each row's figures before is of the old code, as is the second in the rows of 18 and 12 nodes. The others differ from "after" only by the beat. One more run of 18 nodes, with the beat and without the common instants for lazy frames, took 2,517 µs.
So a large cluster saves **about a fifth, for 2 ms more at the median**. The last two rows show no clear gain, and the same price. Six nodes at half the peak had the whole beat already.
We took that trade because the full size is short of CPU.

## The code in huge pages. Kept

A program that follows pointers through 512 pages took 3.8 ns for each. After a sleep it took 55 ns, or 27 if they lay in one huge page. The heap had huge pages already, but the 28 MB of code did not.
[An earlier trial](../measurements/a-flat-profile.md#the-profile-and-the-roofline) had saved 4%, and was dropped for its 32 MB.

The programs are now linked so that Linux can map their files in huge pages, and a node with a budget of 1 GiB or more asks it to. No copy is made, and nodes on one machine share the pages.

| Design | Method | CPU against small pages |
|---|---|---|
| **The file's own pages** | Three of six nodes ran the same program from a file system with no huge pages, at a fifth of the peak. The halves swapped three times. | **0.88; 0.91; 0.93; 0.96** |
| A private copy, put in place by a preloaded library | The same at three tenths of the peak, with one swap | 1.09; 1.09 |

- **It depends on the kernel.** Those runs were on Linux 7.3 with ext4. On a build of 6.18 with ext4 the request was refused, and nothing changed.
- In those runs the file had just been written, and the kernel mapped its code and constants in huge pages unasked. The node's own request was turned off. It covers only the code, and mapped 24 to 26 MB in another run.
- The private copy would work on more kernels. We don't know that it is worse: in one of its runs, only its half had moved its devices to another thread. It also keeps nodes from sharing their code in the processor's cache.
- The program's address is now random in steps of 2 MiB, where it could be in steps of 4 KiB.

## Tried, and taken out again

| Design | Our guess | Result |
|---|---|---|
| A turn looks only at peers that have traffic, where it walked all links about ten times (`0bdb4f1f`) | 7% on 18 nodes, from the profile | Half of 24 nodes ran it, and took 1.02 and 1.00 of the other half's CPU. Three runs of 18 nodes with two lanes were 6% cheaper than two without it, on a busy host. |
| All links' lazy frames leave at multiples of 14 ms of the Unix time, and not by each link's timer (`fe7a9522`) | A quarter of the wake-ups | On 24 nodes, 2,834 and 2,758 µs against 2,853 and 2,857, with no fewer wake-ups. We think that nearly all lazy frames already ride with urgent ones. |

Neither was tried on 36 nodes, where both should count for more.

## Halves of a cluster are no exact measure

Two halves with the same pages and code once came out at 0.84 and 0.98. Near the load at which a node moves its devices to another thread, that move decides the result. At a fifth of the peak no node moves them,
and like halves came out at 0.97 to 1.03. On an idle host, separate runs of 24 nodes agreed within 3%.

## A small memory budget

With `memory_mib = 256`, three nodes of one core each [were overloaded](../bugs/answers-that-never-left.md#method) under an allocator that sampled what was alive.
**No queue was the cause.** A node had 150 to 170 MiB alive at the end, and at most 211. It held 31 MiB of code, and 360 to 405 MiB in all. The largest owners were the caches: blocks, recent history, rows and writers.
So about half of the heap is room between live blocks. We tried other allocators in one run each, at four fifths of that load.

| Allocator | Peak, MiB |
|---|---|
| `mimalloc` 3, as now | 362 |
| Without its pages of 4 MiB | 339 |
| Collecting a hundred times as often, and keeping no full pages | 337 |
| Taking over other threads' pages | 417 |
| `mimalloc` 2 | 359 |
| The C library's | 315 |

None fits the budget, so none was kept. Smaller caches would, at a cost in speed that we did not measure.

## What stands in the way

- **No part is large.** Halving the CPU means halving nearly every row of the first table. Waiting longer is the one lever that we know to be worth a fifth, and six nodes already miss their goal for the median.
- **Facts still cross a link** unless the gateway leads their shard. From the profile, a local replica would save about 1.5% on six nodes, and next to nothing on 36. It was not built.
- **A node gives up huge pages for its heap** at three quarters of its budget, which one of 1 GiB nearly reached within a minute. Half a cluster without them took 1.01 and 1.11 of the other half's CPU, within the noise above.
