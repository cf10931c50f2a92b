# What each release's fixes cost

Both comparisons use the method of [the manual](../docs/performance.md#against-030).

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

The manual has the runs. A message costs the nodes about 6% more at a steady rate, and that has not been traced. [Tagging the messages between nodes](active-version.md#what-the-tags-cost) cost nothing that could be measured.
The untimed suspects are the separate hash of each payload, and the leader's check of an entry before it proposes it.

At `c9cc6f85`, with paced zeros, `versus steady` ran for 15 s three times on each commit, in turn. It showed no clear gain in the tail, and a send was still dearer.

| | `ed98e36` | `c9cc6f85` |
|---|---|---|
| Nodes' CPU for a message, µs | 283, 287, 265 | 295, 302, 294 |
| p99, ms | 16.7, 23.4, 20.3 | 19.1, 16.3, 18.1 |
| p99.9, ms | 29, 37, 31 | 59, 36, 37 |

## The time of CI

The script of 0.3.0 ran its steps and its 39 test programs in turn, and took 1,053 s. Now the simulator's tests of the cluster are one program, `cargo nextest` runs all
tests from one queue with the longest first, and independent steps overlap. On 32 busy cores, building took 231 s with the lints beside it, the Rust tests 187 s, building the plain program 74 s,
and the browser and black-box checks 172 s together.
