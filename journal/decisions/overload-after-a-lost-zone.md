# Why an overload outlasted a lost zone

## The problem
Nine nodes with a tenth of a core each carried 700 sends and 100 connects a second. After a zone had been cut off for 20 s, [some messages waited until the load ended](returns-take-turns.md).
From 45 s after the heal, the p99 should be under 10 s, and it was near 29.

## How it was found
At first it did not show at all. These nodes are held to their share by stop and continue signals, and that costs them less on a busy machine than on a quiet one.
With 0.06 to 0.075 of a core it showed every time. Counters, which were not committed, then said every 5 s what devices asked, why they dialled and pinged, and what each node heard.

The sends that seemed to wait 100 s before they began had been refused and offered again, since the lab reports only the last offer. Their devices could not sign in.
Most of the answers `done` were to pings: 700 a second came from devices whose sign-in stood in a queue. The answers `chat` were to senders who were behind, and asked for the key.

## The causes
Each is a rule that is sound on a prompt node, and adds work or withholds it on a slow one. A node's *patience* is how many times longer than usual it waits for a silent peer, from 1 to 13.

| Cause | Fix | Its gain alone, in the simulator's `overload.rs` |
|---|---|---|
| Elections were timed for prompt nodes, so each attempt ended the last. | Patience stretches their waits. | A failover took 20 to 24 s, and takes 6. |
| Raft repeats a probe for each answered heartbeat, and a probe carried a shard's whole backlog. At the heal, the other nodes stood still and gave each other up. | A probe carries 1 KiB. | Catching up cost 129 ms of CPU, and costs 35. A prompt node costs 23. |
| Beside a half-full window, sign-ins and short reads had a 32nd of it. | Each may have one for every two live calls, up to a quarter. | In 6 s, 62 of 180 devices signed in, and 169 do. |
| A replica kept its changes for 3 s, and a busy failover takes longer. Every device was then told to catch up. | Patience stretches that time, within the same memory. | 12 to 58 such notices became none. |
| Calls were refused after 800 ms without a leader, and rounds ended after 400 ms. | Patience stretches both. | A hand-over refused 44 calls, then 15, and with the elections none. |
| Calls that prepare a send could fill the window, so one run saved one message in 5 s. And returning devices had a place for every two live calls, without limit. | Messages always have half of the window. Those places stop at an eighth of it. | Only a unit test. |
| Devices pinged each second, doubted their links and dialled more. | Gaps between pings double, doubts and raced dials wait for a slow node, and it gets no routine standby. | Only on real processes, below. |
| A node near its limit counts as busy only now and then, and its queue passed for a delayed link in between. | It is excused for 2 s. | In `peak.rs`, 6 of 12 stories demoted a sound node, and none of 21 does. |

The cost is that a device or a node which has lately seen slow answers takes longer to leave a dead one: a device up to 8 s in place of 2, unless its standby tells it.

The three stories of `peak.rs` now pass on seeds 1 to 7, with the p99 at 18 to 81% of its limit. With all but the short probes and the full excuse, the lost zone failed on three seeds of five.

## On real processes
Each figure is one run on a machine with a load average of 35 to 100. The load changed what a share of a core could do, so only runs in one row, which ran side by side, can be compared.
None of these builds had the short probes or the longer excuse.

| Cores | Builds | p99 from 45 s after the heal, in s |
|---|---|---|
| 0.075 | The share of sign-ins alone; with fewer pings and the longer memory | 4.7; 2.0 |
| 0.075 | With holds and rounds too; and a least window of 64 in place of 256 | 1.0; 1.3, with four times the refusals |
| 0.062 | With both limits on the window too; and patient devices; and a least window of 128, with a 16th for turns | 25.2; 4.0; 30.0. The generator lagged by 11 to 27 ms. |
| 0.062 | With elections too; the same without the limit on turns | 3.2; 3.6 |
| 0.065, three times | Before; all of that | 29.1, 25.5 and not judged; 3.4, 3.0 and 1.9 |
| 0.1, three times | All of that | 0.8, 0.6 and 0.4 |

The smaller windows were not kept. On another virtual machine, whose host was crowded, the nodes saved only about 600 of 700 a second before the fault. There no build recovered (29 to 36 s).

## The runs that were not judged
A node starts threads by its machine's CPUs, and each signal wakes them all. Unpinned on 32 idle CPUs, the reading threads took half of the nodes' time and the core thread 6%,
and under 40 messages a second were saved from the start, by any build. So this way of holding a node to a share needs it pinned to a few CPUs. A container's quota sends no signals.

The case was run four more times on a release build on the way to 0.5.0, with 0.1 of a core and a load average near 65. One was not judged, since its p99 was 8.4 s before the fault.
In the others the p99 from 45 s after the heal was 0.7, 1.0 and 1.0 s, and the longest catch-up took 15, 31 and 8 s. An earlier build had failed it once, and we did not trace that.

## Wrong guesses
- We first blamed the handshakes, whose thread yields to the others. They took a sixth of the CPU, and the waiting devices had theirs behind them.
- The share of sign-ins seemed to be the cure. Alone it made the fault's own time worse: 27 to 166 messages saved a second, against 340 to 530. The starved sign-ins had been shedding load.
- Excusing a busy node only from the rules over windows, for 2 s or for 8, changed nothing. The quick rule for delays had been demoting it.
- Summing the nodes' metrics misled us, since a busy node answers late. The devices' counts were right.

## What is left
- While the zone is out, these nodes save 280 to 830 messages a second, and refuse others. Devices that wait in line still pay one more call for each send.
- [The goals at 60% of capacity](../measurements/faults-at-capacity.md) were not measured again.
- A node whose follower replicas fall behind for want of CPU is not demoted, since it is busy.
