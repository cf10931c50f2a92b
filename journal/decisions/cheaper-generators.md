# Cheaper generators, and quicker runs

## The problem

Two runs were out of reach on one machine: the daily peak, and 250,000 devices on three nodes. We took the generators to be the limit, since a light device had 60 KiB, and a return cost it as much as the nodes.
Our first tries on a quiet 32-vCPU machine gave no report. The peak was still draining after 220 s, and 250,000 devices on 36 nodes took 460 s to reach their first phase.

## Where a generator's CPU goes

At the peak with no fault, four generators took 10.4 cores beside the nodes' 13.7. That run was valid, with a lag of 3 ms, so they were not late. They only left the nodes no room for a fault.

We profiled a tenth of the peak in a development build. The one large item was the two P-256 signatures of each TLS handshake, at 10%. Light devices now check neither, which changes nothing that a server does or sees.
Checking each certificate once would have saved only half of that. What is left is flat:

| Part | Share |
|---|---|
| Links: system calls 11%, decoding facts 9%, other decoding 4%, handshakes 9% | 46% |
| Light devices: ordering and checking entries 9%, sending 5%, the session 7% | 29% |
| Scheduling tasks | 11% |
| Real devices, which were 4% of all | 8% |
| Hashing that the profile gave no caller, and the rest | 6% |

So no further change to one part can gain a tenth. Fetching facts is part of the load, and can't be left out.

## Where its memory goes

With 3,182 devices online, the heap had about 18 KiB for each link and 10 for the rest of a device. A link's parts are 4 KiB of WebSocket buffer, 3 of TLS buffer, 3 of task, 3 of keys and other TLS state, and 3 of channels and locks.
All are the real client's. An idle device takes about 9 µs a second, which is one ping in 13 s.

We chose not to write a device with TLS and framing of its own. It might halve the memory, but 250,000 devices [have been online](../measurements/crowds-measured.md#the-two-large-runs) as they are, and the session is what the benchmarks are meant to measure.
While we worked, three changes to that session were under way, and light devices got each of them for nothing.

## Setup was the real cost

| Step, for 250,000 devices on 36 nodes | Seconds |
|---|---|
| Making 137,000 accounts on three nodes, once | 258 |
| Backing them up, once | 35 |
| Restoring | 42 |
| Working out their keys | 16 |
| A message in each conversation, to cross the restore | 23 |
| One device of each account reads | 48 |
| All connect | 34 |

A cluster that is only resumed needs no backup, restore or crossing. But our first resumed run had a median of 47 ms, where 2 is usual, and 4,155 reads for 955 sends.
The lab had deleted its nodes' counters when it ended, so the next start counted as a reboot of every machine, and every log skipped numbers. **Any earlier figure from a second run on one `--dir` had that load.**
The lab now keeps the counters, as `dev` does.

| 3,182 devices for 6 s | Saved | Pushed | Fetched | Reads |
|---|---|---|---|---|
| Resumed, before | 955 | 4,219 | 4,159 | 4,155 |
| Resumed, three times each on 0.5.0 and 0.6.0, one of them through fronts | 955 | 4,219 | 8 | 0 |

## The load is the same

At half the peak the new lab had the same 4,018 devices online, and gave 1,350 µs a send, a p50 of 10.4 ms and a return's p50 of 39 ms. The three runs of [the lab before](../measurements/what-0.6.0-costs.md) had 1,264 to 1,338 µs, 10.3 to 10.8 ms, and 38 to 39 ms.
The schedule's code did not change.
