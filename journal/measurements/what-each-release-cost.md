# What each release's fixes cost

Unless stated otherwise, the command is `lanternpost-lab versus steady flat-out --only lanternpost --secs 6`, with each commit's own lab.
The commits took turns, three times each, on 32 otherwise idle vCPUs of a shared host.

## 0.3.0 against 0.2.0

| | 0.2.0 (`e96591a`), each run | `8ea8431`, each run | Ratio of the medians |
|---|---|---|---|
| At 10,000/s: p50 until shown, ms | 5.6, 5.5, 5.5 | 7.1, 6.7, 7.3 | 1.29 |
| p99 until shown, ms | 8.9, 8.8, 9.1 | 28.3, 23.9, 28.1 | **3.2** |
| Server CPU a message, µs | 269, 259, 255 | 295, 268, 305 | 1.14 |
| Flat out: thousands a second | 54.1, 54.3, 52.3 | 45.4, 49.2, 40.8 | 0.84 |
| Messages a server core-second | 6,991, 6,951, 6,792 | 5,781, 6,233, 5,498 | 0.83 |

The p99 was still about 10 ms at `c134594`. There, `sync` of 40,000 messages took 1.5 to 1.8 s on a half-busy machine, against 2.1 to 2.4 s in 0.2.0.
A model's profile later traced the p99 to the spare log files, which each purge fills with zeros and syncs whole. That is not mended yet.

## 0.4.0 against 0.3.0

| | 0.3.0 (`ed98e36`), each run | `b2a2949`, each run | Ratio of the medians |
|---|---|---|---|
| At 10,000/s: p50 until shown, ms | 6.9, 6.8, 6.9 | 6.9, 7.2, 7.3 | 1.04 |
| p99 until shown, ms | 20.7, 24.4, 22.0 | 19.3, 30.2, 25.3 | 1.15 |
| Server CPU a message, µs | 286, 284, 284 | 291, 305, 302 | 1.06 |
| Flat out: thousands a second | 45.1, 50.3, 37.7 | 45.6, 40.9, 19.4 | 0.91 |
| Messages a server core-second | 6,097, 6,403, 5,638 | 5,805, 5,514, 4,890 | 0.90 |

In the third run of `b2a2949` the machine waited 255 CPU-seconds for its host, against at most 31 in any other.
A message costs the nodes about 6% more at a steady rate, and that has not been traced. [Tagging the messages between nodes](../decisions/active-version.md#what-the-tags-cost) cost nothing that could be measured.
The untimed suspects are the separate hash of each payload, and the leader's check of an entry before it proposes it.

At `c9cc6f85`, with paced zeros, `versus steady` ran for 15 s three times on each commit, in turn. It showed no clear gain in the tail, and a send was still dearer.

| | `ed98e36` | `c9cc6f85` |
|---|---|---|
| Nodes' CPU for a message, µs | 283, 287, 265 | 295, 302, 294 |
| p99, ms | 16.7, 23.4, 20.3 | 19.1, 16.3, 18.1 |
| p99.9, ms | 29, 37, 31 | 59, 36, 37 |

### With cheap returns and nodes of several cores

These runs use the method of [the quarter peak](earlier-figures.md#the-quarter-peak-of-040), with the seed 51873302. None was void, and none had a violation or an unfinished send.

| | `ed98e36`, each run | `bba39e7b`, each run |
|---|---|---|
| Quarter peak: the nodes' cores | 6.66, 6.61, 6.65 | 3.89, 4.15, 4.21 |
| Their cores with connects alone, in the warm-up | 1.86, 1.66, 1.82 | 1.73, 1.91, 1.87 |
| p99 until shown in the worst 10 s, ms | 23.1, 25.3, 32.0 | 25.5, 20.0, 19.4 |
| A returning device catches up: p50, ms | 30.2, 30.0, 30.2 | 33.1, 34.3, 34.5 |
| p99, ms | 56, 53, 54 | 66, 63, 64 |
| A new device catches up: p50 of 35, ms | 126, 130, 128 | 189, 204, 205 |
| The most memory in one node, MB | 715, 733, 721 | 849, 823, 835 |
| Generator lag, p99, ms | 2.4, 2.3, 2.7 | 2.4, 2.7, 2.9 |
| Steady sends: p50 until shown, ms | 6.7, 7.0, 6.9 | 5.5, 5.8, 5.7 |
| p99, ms | 20.0, 21.0, 20.4 | 8.3, 9.0, 8.6 |
| p99.9, ms | 31.6, 33.3, 33.9 | 10.1, 28.3, 10.0 |
| Nodes' CPU for a message, µs | 280, 299, 290 | 310, 325, 327 |
| The machine's wait for its host over both, CPU-seconds | 8, 7, 15 | 1, 38, 13 |

The goal was a third of the CPU, and the result is 0.62. Connects with almost nothing to catch up on cost what they did, 1.8 to 1.9 cores, which is most of the 2.2 that the goal allows.
All the gain is in what the sends and their catch-up add to that: 4.8 cores before, and 2.3 now. The ranges of the mix's p99 overlap, so it is no worse, but not clearly better.

Catching up takes longer, a node holds 16% more memory, and a send with no connects costs 12% more. None of those has been traced.
Our filter of the report dropped the whole phase's p50 and p99 by mistake, so only the worst 10 s are known. `versus flat-out` was not run.

### At the end

The same method gave these. No run was void, and none had a violation or an unfinished send. The machine waited 81 CPU-seconds for its host around the first pair, and at most 12 around the others.

| The quarter peak | `ed98e36`, each run | `4ed2624d`, each run |
|---|---|---|
| The nodes' cores | 6.99, 6.59, 6.52 | 3.80, 3.84, 3.94 |
| Their cores with connects alone | 2.05, 1.61, 1.64 | 1.82, 1.76, 1.92 |
| p50 until shown, ms | 4.5, 3.7, 3.7 | 8.3, 8.5, 8.7 |
| p99, ms | 20.7, 15.6, 16.5 | 18.7, 18.1, 18.4 |
| p99.9, ms | 35.7, 37.9, 38.4 | 33.1, 32.5, 32.5 |
| p99 of the worst 10 s, ms | 28.7, 28.1, 30.2 | 23.9, 20.9, 20.3 |
| A returning device catches up: p50, ms | 31.7, 30.0, 30.1 | 33.7, 33.9, 34.3 |
| p99, ms | 60, 54, 54 | 63, 62, 63 |
| A new device catches up: p50, ms | 140, 125, 124 | 203, 201, 205 |
| The most memory in one node, MB | 736, 700, 733 | 831, 834, 821 |

The doubled median is the price of [rounds for sparse work](../decisions/a-hub-and-cores.md#a-beat-for-sparse-work). [The last profile](a-flat-profile.md) shows where the rest of the CPU goes.

[The manual](earlier-figures.md#against-earlier-releases) has every run of `versus`. There was no time for three of each. Flat out, a message took 223 and 193 µs, against 156 in 0.3.0 and 176 and 179 in the baseline,
and the p99 was 517 and 221 ms, against 138 in 0.3.0. We suspect the spreading of shards, which cuts the same batches into more parts while the generator is the limit, but did not trace it.
The checker reported 12 to 48 violations in each run of NATS, which we did not examine.

We then ran `versus steady flat-out --only lanternpost --secs 10` three times on each of two commits, in turn, with no violation. We kept only the end of each output, which lacks the steady runs' verdicts on their generators and the newer commit's steady delays.

| | `f561bc3`, each run | `d3a3e009`, each run |
|---|---|---|
| Steady: CPU a message, µs | 419, 400, 385 | 333, 306, 306 |
| Flat out: messages a core-second | 5,349; 5,550; 5,455 | 4,822; 4,673; 4,894 |
| Flat out: p99 until shown, ms | 188, 176, 184 | 281, 418, 381 |

## The time of CI

The script of 0.3.0 ran its steps and its 39 test programs in turn, and took 1,053 s. Now the simulator's tests of the cluster are one program, `cargo nextest` runs all
tests from one queue with the longest first, and independent steps overlap. On 32 busy cores, building took 231 s with the lints beside it, the Rust tests 187 s, building the plain program 74 s,
and the browser and black-box checks 172 s together.
