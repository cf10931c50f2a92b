# Faults near capacity: every run

## The problem
Near its capacity, the cluster [turned a small fault into a lasting outage](../decisions/returns-take-turns.md). A fault's cost depends on the load, so the goals are set at shares of capacity.
[The manual](earlier-figures.md#faults-near-capacity) has the goals and the method. This file has the runs of `scripts/faults_at_capacity.py` that judge them, on nine nodes with a core each,
on otherwise idle virtual machines of 32 vCPUs. Trials of single designs are in [the file on faults at 60%](faults-at-sixty-percent.md) and [the one on history in memory](../decisions/backlogs-from-memory.md).
The commits below ran on different machines, and did not take turns. Times are in milliseconds.

## Capacity
Each row is one run.

| Commit | Sends a second | p99 | CPU for a send, µs | Catch-up p99 | Generator lag | Peak memory, MiB |
|---|---|---|---|---|---|---|
| `2e6a3908` | 1,800 | 9 | 2,484 | | | |
| | 2,600 | 13 | 2,137 | | | |
| | 3,300 | 14 | 1,949 | | | |
| | 4,000 | 14 | 1,792 | | | |
| | 5,200 | 37 | 1,556 | | | |
| | 6,000 | 85 | 1,277 | | | |
| `4d9bd02b` | 6,000 | 32 | 1,387 | 342 | 2.8 | 560 |
| | 7,000 | 46 | 1,240 | 471 | 3.4 | 635 |

We expected the limit to lie between 6,000 and 7,000 still, and tried no higher rate. So 7,000 is only a lower bound, and the later runs may be at smaller shares of capacity than their goals ask.
A send costs less as the load rises, so capacity can't be worked out from the CPU of a calm run.

## Faults
Each block is one run, with its triggers in the order played. No run of `4d9bd02b` had a violation, an unfinished send, or a send refused in a fault's phase.

| Commit and rate | Calm p99 | Trigger | Worst 10 s | Catch-up p99 | p99 30 s later |
|---|---|---|---|---|---|
| `2e6a3908`, 3,400 | 13 | Death | 38 | | |
| | | Slow link | 309 | | 73 |
| | | Zone | 931 | | |
| `2e6a3908`, 4,600, **void** | 28 | All return | 1,938 | | Recovered |
| | | Half the CPU | 139 | | Recovered |
| | | Zone | 461 | | Recovered |
| `4d9bd02b`, 4,200 | 14 | Death | 26 | 220 | 17 |
| | | Slow link | 105 | 277 | 25 |
| | | Zone | 379 | 641 | 27 |
| `4d9bd02b`, 4,200 | 15 | Death | 35 | 271 | 16 |
| | | Slow link | 66 | 243 | 21 |
| | | Zone | 233 | 392 | 24 |
| `4d9bd02b`, 5,600 | 20 | All return | 923 | 955 | 32 |
| | | Half the CPU | 627 | 1,118 | 23 |
| | | Zone | 451 | 735 | 22 |

The void run's generator lagged by 47 ms, because all devices returned in one instant. They now return over a second.

The last three runs lagged by 3.6, 3.6 and 3.7 ms. When calm they used 1,659, 1,751 and 1,440 µs a send, and their peak memory was 705, 718 and 777 MiB.
Their vCPUs waited for the host for 4, 6 and 16 s in all. Devices that were catching up when a fault's 30 s ended were done within 0.5 s; new ones connect all the time.

## Twice capacity
Each row is one run. The shares are of the same run's calm phase, at half the rate.

| Commit | Offered a second | For | Saved | Shown | Refused | p50 |
|---|---|---|---|---|---|---|
| `2e6a3908` | 11,200 | 30 s | 180% | 128% | 203 | 767 |
| `4d9bd02b` | 14,000 | 60 s | 187% | 172% | 607 | 952 |

The second had a calm p99 of 34 ms at 1,212 µs a send, a lag of 2.9 ms, a peak of 782 MiB and a drain of 18 s. It had no violation, and left nothing unfinished.
The nodes saved about 13,000 a second, so twice the capacity hardly exceeds what they can save. The run says little about a load that must mostly be refused.

## The whole peak
At `2e6a3908`, one run of the healthy phases of `light-peak.toml` on six unpinned nodes was valid, with a lag of 3.6 ms. It had a p99 of 401 ms, 1,394 µs a send, and no violation.

## Before the last changes
These are single runs of `839a508f`, with 10 s of warm-up and the triggers 8 to 25 s apart. None was void or had a violation.
In calm, the p99 was 25 and 35 at 6,000 a second, 53 and 187 at 8,000, 208 and 417 at 10,000, and 1,044 at 12,000.

| Worst 10 s | Death | Slow link | Zone | All return | Half the CPU |
|---|---|---|---|---|---|
| 6,000 a second | 45 | 56 | 461 | | |
| 8,000 | | 135 | 488 | 949 | 306 |

Offered 20,000 a second for 40 s, the nodes saved 16,000, with a p50 of 3 s and 4,017 refusals.

## Three runs of everything
These are `all 8500` at `d3a1355e`, after [the line's headroom](faults-at-full-size.md#the-line) and [the new rules for demotions](../decisions/demotions-under-overload.md). Their machine, rates and order differ
from the runs above, so the two don't show what those changes gained. The lag was 3.2 to 3.4 ms. No run had a violation or an unfinished send, or a refusal below twice capacity.

| Share | Step | Worst 10 s | Median p99 of the last five seconds |
|---|---|---|---|
| 80% | Calm, 6 s | 36, 61, 27 | |
| 100% | Calm, 6 s | 217, 50, 56 | |
| 60% | Calm, 6 s | 67, 32, 33 | |
| | Death | 40, 26, 24 | 23, 17, 16 |
| | Zone | 344, 274, 273 | 21, 16, 18 |
| | Slow link | 153, 123, 139 | 50, 33, 29 |
| 80% | All return | 1,430, 1,024, 1,326 | 85, 25, 25 |
| | Half the CPU | 533, 257, 306 | 41, 47, 57 |
| | Death | 40, 44, 58 | 27, 32, 33 |
| | Zone | 315, 367, 584 | 42, 39, 46 |

Offered 17,000 a second for 60 s, the nodes saved 14,030, 14,139 and 14,084, and showed 191,000 to 196,000 where they had shown 137,000 to 141,000 at capacity. There were 21,536, 18,759 and 20,295 refusals,
and the drains took 33 to 36 s. The generator held 10,000 to 13,000 open files until then, and was at its limit of 20,000 for most of that minute. The earlier runs at twice capacity probably were too.

## What is still open
- The slow link missed its goal in all three runs. Its first second had a p99 of 290 to 392, and no later one had over 71. [An older profile](faults-at-sixty-percent.md#the-miss) says where that time goes.
  It came 10 s after a zone's return, which had nearly doubled its cost before. We have not shown that this explains the rise from 56.
- The zone is slow for most of its 20 s, and not only at the failover. Six nodes then carry 90% of their share of capacity, where [handshakes starve](../decisions/demotions-under-overload.md#the-tail-is-the-handshakes) on three nodes. We did not confirm that on nine.
- The time that a refusal takes was not measured.
