# Crowds and the peak, measured

These are runs of `scripts/measure.py`, in plain release builds, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Its host had other tenants. Times are in ms.
A *worst* figure is the p99 of a phase's worst 10 s, and then its p99.9. Every run had a valid lag and no violation, unless it says otherwise.

## Single runs on the way

Each is one run, on a machine of its own, with the lab's copy of the node's code. So they show only large changes.

| Row `gateways`, with 38,247 devices online | `6058d785`, before any work on speed | `2c95c4c4`, with standbys that take over, and a cheaper apply |
|---|---|---|
| Calm: p50; p99 | 2.0; 7.7 | 1.8; 5.7 |
| Calm: the six nodes' cores | 2.09 | 1.73 |
| A node dies: worst | 1,018; 1,807 | 115; 228 |
| Another dies, 10 s after the first has returned | 994; 1,445 | 265; 396 |
| A third freezes | 4,728; 5,425 | 221; 401 |
| Four fifths return at once: worst | 10,488; 11,197 | 10,489; 11,272 |
| Those returns until current: p50; p99 | 5,136; 12,440 | 5,630; 13,919 |

In the first freeze, the peers logged the silence with a limit of 300 ms, so finding it was not what took 4.7 s.

At `6058d785`, the whole peak with no fault had a p50 of 79 and a p99 of 556, with 13.7 cores of nodes and 10.4 of generators. With its faults, a few commits earlier, it was still draining when we stopped it after 220 s.

**Our first try at 250,000 devices through fronts collapsed in setup,** at `2c95c4c4`. Three nodes, 40 fronts and 39 generators shared all cores, and the lab connected devices as fast as they became current.
The machine stayed full for 350 s, the nodes logged 48 times that a peer had gone silent, and the devices never all became current. We then gave the nodes cores of their own, and limited setup to 3,000 arrivals a second.
That hides a real fault: a crowd that starves its nodes can keep them starved.

## Against 0.5.0

The programs of `311860d9` and `7a24d5f3` took turns, 0.5.0 first, three times each. Both were driven by the lab of `7a24d5f3`, so the devices were the new ones in all runs. No run was left out or repeated.
Each turn played the row `death`, and then `half-peak-calm`. The first had 38,247 devices online and 105,594 shows in every run, and the second 4,018 and about 1.76 million.

| Each run, in order | 0.5.0 | `7a24d5f3` |
|---|---|---|
| The vCPUs' wait for the host in that turn, s | 2; 102; 13 | 108; 108; 2 |
| **6,400 on each node** | | |
| Calm: p50 | 1.8; 2.1; 2.1 | 1.9; 2.3; 2.2 |
| Calm: p99 | 5.4; 4.8; 6.3 | 6.1; 6.0; 5.6 |
| Calm: the nodes' cores | 1.66; 1.63; 1.71 | 1.84; 1.82; 1.79 |
| Calm: the nodes' GiB | 4.2; 3.6; 3.8 | 4.4; 4.1; 4.2 |
| A death: worst p99 | 927; 1,415; 1,370 | 209; 260; 191 |
| A death: worst p99.9 | 1,474; 1,878; 1,890 | 315; 419; 301 |
| That phase: p50 | 1.8; 2.2; 2.2 | 2.7; 3.5; 2.5 |
| That phase: the nodes' cores | 1.87; 2.02; 2.15 | 2.80; 3.28; 2.68 |
| That phase: a return's p50 | 3.5; 4.7; 4.6 | 11.5; 13.5; 11.4 |
| That phase: a return's p99 | 828; 1,279; 1,214 | 217; 335; 183 |
| **Half the peak, healthy** | | |
| CPU for a send, µs | 1,313; 1,684; 1,538 | 1,751; 1,716; 1,536 |
| p50 | 10.3; 13.3; 11.7 | 10.6; 9.9; 9.2 |
| p99 | 30.5; 48.4; 37.5 | 27.4; 25.4; 23.3 |
| A return's p50 | 37; 45; 40 | 28; 27; 26 |
| A return's p99 | 266; 352; 299 | 269; 252; 230 |
| The nodes' cores in the warm-up, which has a third of the sends and all the returns | 4.79; 6.32; 5.25 | 6.62; 6.77; 6.17 |

**A death costs a sixth of what it did, and four times the goal.** One run of `2c95c4c4` had 115, so what came after it may have cost something. We did not separate those changes.

**The CPU for a send did not fall, and may have risen.** The host disturbed three turns, and the ranges overlap. The least disturbed turn of each had 1,313 and 1,536 µs, which is 17% more, and 29% more in the warm-up.
That points at returns and not at sends. A standby now signs in, which every visit of a second or more pays for. That is a guess, since we have no profile of it.

The lab's generators took 4.2 cores beside the first run of 0.5.0. They had taken 4.5 before the last changes, on another machine, which is too close to call a gain.

## The two large runs

Each was played once, on `7a24d5f3`, and neither gives a valid figure.

**The whole peak was void, with no violation in 14.3 million shows.** The nodes took 16 to 17 cores, and two generators 9.

| Phase | p50 | p99 | Worst p99 | The generators' lag |
|---|---|---|---|---|
| Healthy | 20 | 148 | 178 | 5.9 |
| A node dies | 106 | 1,469 | 2,035 | 10.3 |
| A zone is cut off; 1,086 offers were refused | 1,193 | 15,187 | 17,262 | 13.0 |

**250,000 devices came online, but the run gave no report.** Three nodes had four cores and two lanes each, 36 fronts shared nine cores, and the generators had eleven. All devices were current after 177 s of setup, of which connecting took 115.
The death and the freeze were injected. Our own limit of 350 s stopped the run about 50 s after its last phase was due to end, before any report, so **nothing of it was judged or timed**. It needs a limit of ten minutes.

The rolling restarts, the fronts' faults, growing storms and old cursors were not run.

## The other rows, once each

These are single runs of `687a86e5`.

| Row | Result |
|---|---|
| `restart` | The worst p99 was 15.7 while the nodes restarted in turn. |
| `fronts` | The worst p99 was 37 when a front was killed, and 370 when one froze. **The rolling restart of fronts collapsed for good.** The fronts took 8.3 cores, the generators 10.5 and the nodes 4.9. After a drain of 300 s, 191 sends were unfinished, and the checker counted 42,060 `missing` or `diverged`. |
| `quarter-million` | **It never drained, and gave no report in 800 s,** with 20 cores busy. |
| `storms` | 2,415 devices were back with a p99 of 190, 7,244 with a p50 and p99 of 1.3 and 2.9 s, and 19,317 with 12 and 24 s. Messages' p99 was then 23 s, while the nodes used only 1.7 of their 3 cores. |

The restart of fronts has [recovered since](../decisions/a-death-in-milliseconds.md#the-result), in one run. [Crowds that feed themselves](../decisions/crowds-that-feed-themselves.md) has the work on storms. Two later single runs, of `c4bdf524`, had a very noisy host:

| Row | Result |
|---|---|
| `storms` | 19,317 devices were back with a p99 of 8.5 s. |
| `quarter-million` | 252,559 devices had a calm p99 of 15, and no violation. **A death cost 8 s, and the run was void.** |

## Against 0.5.0 again

The programs of `311860d9` and `36840dfd` took turns as before, with the lab of `36840dfd`. No run was left out or repeated, and all twelve were valid, with no violation and no unfinished send.
Each program's cluster for `death` was made before the first turn. The numbers of devices and shows were as above. `36840dfd` is from just before `4d161429`, which lets a return pass the line, so that change is not in these figures.

| Each run, in order | 0.5.0 | `36840dfd` |
|---|---|---|
| The vCPUs' wait for the host in that turn of about 175 s, s | **464**; 50; 18 | 47; 6; **581** |
| **6,400 on each node** | | |
| Calm: p50 | 1.8; 1.7; 1.7 | 1.8; 1.8; 5.8 |
| Calm: p99 | 6.1; 4.4; 4.9 | 5.4; 4.1; 22.7 |
| Calm: the nodes' cores | 1.67; 1.38; 1.43 | 1.53; 1.31; 2.28 |
| Calm: the nodes' GiB | 4.2; 3.7; 3.7 | 3.9; 3.3; 3.4 |
| A death: worst p99 | 642; 552; 730 | 8.6; 6.6; 73.8 |
| A death: worst p99.9 | 1,153; 1,053; 1,346 | 15.0; 14.4; 154 |
| That phase: p50 | 1.9; 1.9; 1.8 | 2.1; 2.0; 9.8 |
| That phase: the nodes' cores | 1.82; 1.80; 1.82 | 2.45; 2.25; 3.50 |
| That phase: a return's p50 | 3.5; 3.8; 3.6 | 3.0; 2.9; 17.1 |
| That phase: a return's p99 | 811; 701; 987 | 61; 61; 130 |
| That phase: the generators' lag | 0.5; 0.5; 0.5 | 0.5; 0.5; 6.0 |
| **Half the peak, healthy** | | |
| CPU for a send, µs | 1,625; 1,371; 1,386 | 1,296; 1,265; 1,547 |
| p50 | 27.6; 10.9; 11.1 | 9.9; 9.6; 19.8 |
| p99 | 140; 33.6; 34.9 | 20.3; 18.9; 55.0 |
| A return's p50 | 76.8; 38.3; 38.4 | 17.1; 16.7; 29.6 |
| A return's p99 | 338; 102; 102 | 52.0; 50.3; 108 |
| The nodes' cores in the warm-up | 4.83; 4.78; 4.86 | 4.41; 4.52; 6.23 |
| The generators' lag | 9.9; 1.8; 1.8 | 1.8; 1.7; 5.0 |

**In two runs a death hardly showed, and the third missed the goal of 50.** In that turn the host withheld a tenth of the machine, and the calm p99 was already four or five times the others'. Its lag was valid, so it counts.
One run of `1beeccce` had 46. Since then the pings after a death were spread and returns were made cheaper, and this build has link-time optimisation and no extra logging. We did not separate those.
None of this carries over to the full size, where [a death cost ten seconds](where-the-time-goes.md#the-second-run-it-holds-and-a-death-costs-ten-seconds).

**The CPU for a send fell by 5 to 9% in the quiet turns, where the goal is half.** With the disturbed turns the ranges overlap. A return takes under half as long, and every goal at half the peak is still missed.

**0.5.0 did better than in the first comparison,** with 552 to 730 at a death against 927 to 1,415. The machine and the lab's devices have both changed, and we don't know which did that. So compare only within one table.

## A death behind fronts

`5e351984` and `7c821df9` took turns, the older first, to time [the changes for a death in a crowd](../decisions/a-death-in-a-crowd.md) and all else between them. Each had its own lab and fronts, since the format of their links differs.
They played the row `quarter-million` with `--scale 0.5 --phases 3`, because six turns of the whole row would not have fitted in our time. The older program made one cluster at that scale, and each resumed its own copy.
Every run had 126,242 devices online, 650 sends a second and 208,254 shows. No run was left out or repeated, and all six were valid, with no violation and no unfinished send.

| Each run, in order | `5e351984` | `7c821df9` |
|---|---|---|
| The vCPUs' wait for the host in that turn of about 165 s, s | 3; 5; 11 | 4; 8; 4 |
| **Calm** | | |
| p50 | 3.0; 2.8; 2.9 | 4.9; 4.9; 4.1 |
| p99 | 5.5; 4.9; 4.8 | 8.3; 8.8; 7.0 |
| A return's p50 | 6.1; 5.8; 5.9 | 8.5; 8.7; 7.6 |
| The nodes' cores | 3.34; 3.02; 2.98 | 2.01; 2.00; 1.91 |
| The fronts' cores | 2.45; 2.41; 2.46 | 1.62; 1.78; 1.66 |
| **A node dies, and returns after 10 s** | | |
| Worst p99 | 100; 129; 109 | 49.9; 46.4; 47.4 |
| Worst p99.9 | 187; 3,258; 228 | 70; 64; 64 |
| The p99 of the death's first second | 187; 224; 224 | 70; 64; 64 |
| p50 | 15.0; 14.8; 15.7 | 12.4; 10.7; 11.1 |
| A return's p50 | 71; 72; 78 | 22; 21; 22 |
| A return's p99 | 10,004; 2,525; 9,618 | 182; 153; 197 |
| The nodes' cores | 6.31; 6.08; 6.15 | 5.08; 4.70; 4.70 |
| The fronts' cores | 8.21; 8.21; 8.26 | 7.07; 6.85; 6.90 |
| The generators' lag | 2.1; 2.0; 1.7 | 0.9; 0.9; 0.9 |
| The lab's drain afterwards, s | 9; 9; 9 | 25; 25; 25 |

**A death costs under half of what it did, and only just meets the goal of 50.** The worst ten seconds are now those after the node's return, and no longer those after its death. The fronts had nine cores and used seven.

**Calm costs a third less CPU, and is slower,** by about 2 ms at p50 and 3 at p99. We did not separate the changes.

The older program did not collapse at this size, so these runs do not show that the 8 s of the whole row are gone. `7c821df9` is from before the change in [who may rest for long](../decisions/a-death-in-a-crowd.md#who-may-rest-for-long).

**One later run of `f2abfc51`, which has that change, missed the goal with a worst p99 of 51.6,** and a p99.9 of 70. It was valid, with no violation, on another machine and a cluster of its own making.
Its calm p50 and p99 were 6.1 and 11.1, and its returns' p99 after the death 206. One run can't tell the change from the machine.

## Against 0.5.0 at the release

The programs of `311860d9` and `f2abfc51` took turns as before, with the lab of `f2abfc51`. No run was left out or repeated, and all twelve were valid, with no violation and no unfinished send.
The last turn's wait for the host also covers the 240 s of the single run above, which followed it.

| Each run, in order | 0.5.0 | `f2abfc51` |
|---|---|---|
| The vCPUs' wait for the host in that turn of about 175 s, s | **189**; **130**; 60 | 12; **117**; 24 |
| **6,400 on each node** | | |
| Calm: p50 | 2.2; 1.8; 2.1 | 1.8; 1.8; 2.1 |
| Calm: p99 | 6.1; 4.0; 5.9 | 5.2; 4.7; 5.7 |
| Calm: the nodes' cores | 1.83; 1.41; 1.68 | 1.55; 1.38; 1.60 |
| Calm: the nodes' GiB | 4.3; 3.8; 3.8 | 3.6; 3.2; 3.3 |
| A death: worst p99 | 737; 523; 665 | 12.7; 12.2; 9.5 |
| A death: worst p99.9 | 1,478; 1,310; 1,280 | 23.7; 22.1; 17.7 |
| That phase: p50 | 2.3; 2.0; 1.9 | 2.9; 2.4; 2.2 |
| That phase: the nodes' cores | 2.25; 1.85; 1.86 | 2.94; 2.42; 2.40 |
| That phase: a return's p50 | 5.4; 3.5; 3.6 | 5.0; 4.2; 3.9 |
| That phase: a return's p99 | 1,087; 959; 918 | 70; 62; 68 |
| That phase: the generators' lag | 0.5; 0.5; 0.5 | 0.6; 0.7; 0.5 |
| **Half the peak, healthy** | | |
| CPU for a send, µs | 1,675; 1,635; 1,540 | 1,278; 1,225; 1,202 |
| p50 | 14.5; 14.6; 12.2 | 9.6; 10.2; 9.4 |
| p99 | 49.0; 128; 45.5 | 18.8; 47.2; 18.0 |
| A return's p50 | 45.5; 48.4; 40.7 | 16.8; 17.4; 16.2 |
| A return's p99 | 193; 315; 143 | 50.9; 88.2; 48.5 |
| The nodes' cores in the warm-up | 5.80; 6.26; 4.60 | 4.00; 3.62; 3.86 |
| The generators' lag | 2.9; 7.4; 2.3 | 1.5; 3.6; 1.4 |

**A death met its goal in all three runs,** at about a fiftieth of 0.5.0's cost. The two quiet runs of `36840dfd` had 6.6 and 8.6, on another machine.

**The CPU for a send is a quarter lower, where the goal is half, and that probably flatters it.** The host disturbed 0.5.0 more. Its quiet turns in the comparison before had about 1,380 µs, against which the gain is a ninth.
Every goal at half the peak is still missed, but for a return's p99 in one run.
