# The last try for a third of the CPU

A quarter of the peak took six nodes 3.9 to 4.2 cores, and the goal was 2.2. We expected most of the excess to be fixed costs: wake-ups, packets and syncs, of which a
node with 433 sends a second shares few. That guess was wrong. No design for sharing them saved over a tenth, and [the goal is missed](earlier-figures.md#the-quarter-peak-of-040).

## The profile and the roofline

This is `perf record -e cpu-clock -g` of all six nodes of `839a508f`, for 12 s of the quarter peak with light devices. The machine was a crowded Zen 5, where a send with its 0.3 connects
took 1,405 µs. Its slow disk made for few syncs: on an idle machine, the log's share was 11%. It had no hardware counters.

| Work | Share | µs a send | Floor, µs |
|---|---|---|---|
| Accepting and handshakes | 17.2% | 242 | 54 |
| The hub's socket calls | 13.3% | 187 | 44 for devices |
| Its sleeping and waking | 3.5% | 49 | 18, with peers' packets and the log |
| The log's thread | 1.7% | 24 | |
| Queries, of which half are backlogs and a third are contacts' facts | 8.6% | 121 | 18 |
| Applying, on three replicas | 4.7% | 66 | 8, with TLS records |
| Dry runs before that | 4.8% | 67 | |
| TLS records | 4.3% | 60 | |
| Raft, and decoding peers' frames | 8.0% | 112 | |
| The gateway's routing and answers | 5.7% | 80 | |
| Signatures | 2.9% | 41 | 26 |
| The rest of the hub | 12.3% | 173 | |
| Threads that helped the hub for a while | 7.2% | 101 | |
| Flushes and reads | 5.8% | 82 | |
| **All** | | **1,405** | **168** |

The floors are estimates, summed from timings of each step alone, for sends that share every sync and packet. If they share none, the sum is about 750 µs. The goal allows 850.

No function of ours has 1% by itself. The largest are the allocator's taking of a block and `memmove`, with 3.5% each, and then the scheduler and the row cache's lookup. Those
all touch memory that has gone cold, so we think that the node mostly waits for memory. Two trials fit that, since they improve only the code, and gained little:

| Trial | Method | Saved |
|---|---|---|
| The program's text on huge pages | Three of the six nodes had them, and the halves swapped 14 times. | 4% |
| Fat LTO at the last link, which then took 7 minutes of CPU | Three nodes ran each build, and swapped for a second run. | 1% |

Neither was kept. The first needs unsafe code and 32 MB. A profile-guided build was not tried.

The roofline also leaves out calls that the workload makes. Its devices are new, so each fetches the facts of every author that it meets. In one run with its set-up, that was 482,622 calls for 268,155 saved entries.

## Sharing fixed costs in the mix

`8af32000` has all these switches. They changed every 3 s within one run of the quarter peak, with real devices, on an otherwise idle Zen 3 machine whose host was busy. Each had two windows, and the
second of every pair was cheaper. Times are medians of each second's figures. All rows below the second also keep the cores on the hub's thread, so compare them with that one.

In a *wave*, all nodes take in their devices' sends at the same instants of the wall clock. Each link should then carry one packet for each step of a whole batch, and each log sync once.

| Design | Cores, without flushes | Of which the log | p50; p99, ms | Kept |
|---|---|---|---|---|
| Unchanged | 4.80, 4.50 | 0.51 | 9.3; 21.8 | |
| **The cores never leave the hub's thread** | 4.45, 4.34 | 0.50 | 8.7; 21.8 | In part |
| **4 ms between writes to the log** | 4.25, 4.16 | 0.31 | 9.2; 19.5 | Yes |
| Rounds of 2 ms, not 1 | 4.21, 3.81 | 0.42 | 12.6; 24.7 | |
| Waves of 5 ms, between which no device is read | 4.54, 4.26 | 0.46 | 9.4; 21.5 | |
| The same, of 8 ms | 4.39, 4.22 | 0.42 | 11.1; 25.2 | |
| The same, with rounds of 0.2 ms, not 0.5 | 4.63, 4.48 | 0.40 | 10.6; 25.0 | |
| The same, with rounds of 1 ms | 4.40, 4.17 | 0.37 | 13.1; 25.0 | |
| The same, of 12 ms, with rounds of 0.7 ms | 4.08, 3.96 | 0.32 | 14.4; 30.1 | |
| Waves of 8 ms, for which only messages wait | 4.41, 4.14 | 0.37 | 11.5; 23.2 | |
| The same, with rounds of 1 ms | 4.43, 4.34 | 0.39 | 14.2; 26.0 | |
| Each node pinned to one CPU | 4.38, 4.14 | 0.42 | 10.7; 26.4 | |
| Handshakes in rounds of 10 ms | 4.41, 4.06 | 0.48 | 9.2; 20.1 | |
| 25 ms between ReadIndex batches, not 5 | 4.30, 4.18 | 0.49 | 8.7; 20.6 | |
| A missed key earns 2 dry runs, not 64 | 4.49, 4.22 | 0.48 | 8.8; 19.4 | |

- **Waves did no better than a longer round,** at the same delay. A wave of 8 ms holds under four sends a node, and still takes a round for each step. In four of those rows, idle threads also woke for each wave by mistake, for up to 0.07 cores.
- **The cores left the hub's thread for single busy moments,** and stayed away for at least half a second. They now leave only after two strained spells of 50 ms in a row. That rule was not timed by itself, so the row is the most that it can save.
- **The longer gap applies only to entries,** in step with the round for sparse work. A vote is written as soon as before.
- **The rows for handshakes and ReadIndex batches** save 3% each, but we reckon that together they would double the time of a return.
- **Fewer dry runs saved nothing clear** (`9b241d3f`, taken back). A dry run probably warms the memory that applying then uses.

## Steady sends

The same switches, in one run of `versus steady` on that machine, at 10,000 sends a second:

| Design | Cores, without flushes | p50; p99, ms |
|---|---|---|
| **Unchanged** | 3.36, 3.24 | 6.2; 9.4 |
| The cores never leave the hub's thread | 2.88, 2.76 | 6.6; 10.1 |
| Their thread's round is twice the hub's | 3.05, 3.14 | 6.9; 10.0 |
| Waves of 2 ms | 2.99, 2.97 | 9.4; 13.9 |
| Waves of 3 ms | 2.99, 2.92 | 9.6; 14.5 |
| Waves of 4 ms | 2.92, 2.96 | 9.2; 14.7 |
| The same, on the hub's thread alone | 2.81, 2.86 | 10.1; 16.6 |

The third row is how 0.3.0 paced its sockets, and explains about half of why a steady send [has become dearer](what-each-release-cost.md). Every saving here takes the p99 to its goal of 10 ms or past it,
and the second leaves one thread 84% busy. So none was kept.

## Flat out

`db1faf5b` has these switches. The generator is the limit flat out, so the nodes' threads had time to wake for small batches. These runs are of
`versus flat-out --threads 6 --connections 3000 --in-flight 1536` on the crowded Zen 5 machine, and **both are void**. The first run's first windows are left out, since the generator was starved in them.

With *held pushes* (`7ce8b657`), a push waits if its device was written to within the gap, as in Nagle's algorithm. Answers leave at once, and quiet devices never wait.

| Run | Round | Gap for pushes | µs a message | Thousands a second | p50; p99, ms |
|---|---|---|---|---|---|
| 1 | 0.6 ms | | 164, 171 | 21.6–22.2 | 65; 133 |
| | 0.6 ms | 40 ms | 167, 173 | 20.9–22.4 | 85; 160 |
| | 2 ms | | 145, 150 | 21.6–23.0 | 66; 131 |
| | 2 ms | 40 ms | 146, 131 | 22.4–23.0 | 87; 155 |
| | 4 ms | 80 ms | 114, 107 | 23.6–24.0 | 110; 165 |
| 2 | 0.6 ms | | 156, 148, 141, 149 | 20.2–24.2 | 66; 133 |
| | 4 ms | | 133, 120, 124, 122 | 20.9–22.6 | 67; 120 |
| | 8 ms | | 109, 106, 118, 113 | 19.2–20.7 | 76; 137 |
| | 8 ms | 40 ms | 110, 100, 116, 116 | 19.5–23.4 | 87; 138 |
| | 4 ms | 80 ms | 108, 94, 110, 114 | 21.7–27.4 | 114; 166 |

A round of 4 ms saved 16% and seemed free, so `d48cac8d` gave it to nodes with 10,000 sends a second. That was a mistake, since the generator's own queue had hidden the price.
One node on eight cores then played the peak's mix at that rate, in one valid run on the same machine:

| Round | µs a send | p50; p99, ms |
|---|---|---|
| **0.6 ms** | 527, 531, 512, 560 | 10.7; 27 |
| 2 ms | 507, 508, 519, 509 | 17.4; 78 |
| 4 ms | 519, 491, 517, 519 | 29.9; 76 |

With realistic traffic it saved 4% and nearly tripled the delay, so it was taken back.

Held pushes saved another 15% flat out, but only with a gap that adds 47 ms to the median while cores stand idle. They were taken back too. A thread that is really saturated still holds its frames.
