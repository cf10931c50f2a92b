# Judging nodes on noisy machines

## The problem

[At the full size](../measurements/where-the-time-goes.md#the-fourth-run-the-whole-target), six to eight of 36 sound nodes were always demoted, and 3,300 devices a second changed their node.
A node that had been doubted for 20 s was emptied at 500 devices a second, so seven of them account for that figure.

The simulator had never shown it, because all its machines were about equally noisy. With stalls that begin at 8 to 45 ms, by machine, the old rules keep 4.6 of 36 demoted.

## The designs

| Design | In it |
|---|---|
| Old | Stalls count from twice the median link's tail. Four kinds of doubt, and a slow node is emptied after 20 s. |
| Leaders only | A model review's rule: one window, and slowness moves no device. It has the kept design's thresholds. |
| **Kept** | Stalls count from four times the tail of the worst node that would stay in use. A device leaves a slow node with its next news or call, and an idle one stays. |

`a980f7c7` has all three, behind the variable `JUDGE`: `asdz` is the old one, and `prl` is leaders only. `141af62e` removed it. All times are the simulator's, from one seed, so the machine's load does not bear on them.

### Under noise

`noise::uneven_sweep` has 12 nodes, and 240 idle devices that each get a message every 48 s. Each cell has half of that noise, all of it, and half as much again, for 120 s.

| | Demoted at a time | Devices that moved | The least share of its shards that a node led, % | p99, ms | From 2 s after a node turns 150 ms late |
|---|---|---|---|---|---|
| Old | 1.2; 1.5; 1.9 | 1; 20; 19 | 0; 0; 0 | 41; 108; 134 | 49; 161; 337 |
| Leaders only | 0; 0; 0 | 0; 0; 0 | 100; 99; 62 | 66; 166; 264 | 164; 232; 252 |
| The kept one's first form | 0.3; 0.3; 1.0 | 2; 6; 3 | 69; 69; 0 | 65; 141; 176 | 52; 204; 187 |
| **Kept** | 0; 0; 0.5 | 0; 0; 2 | 100; 99; 0 | 70; 166; 169 | 84; 231; 329 |

The first form counted any stall over the threshold as a long one, so two of them demoted a node. A stall is now long by what it has beyond the noise.
The last column rests on ten messages for each cell, and is rough. At the higher levels it hardly tells the designs apart.

**The old design has the better p99 here.** The noisiest machine does hold messages up, and in this simulator a move costs no CPU and misses no cache. At the full size, 3,300 moves a second were as many as all real returns.
We chose calm, but only a run at that size can say which is quicker there. The knob is `TAILS_LET_PASS`.

The replica's `noise::sweep` has 36 nodes and no devices, at the same three levels. The new figures are of the first form.

| In 120 s | Demoted at a time | Times that a node gave a peer up |
|---|---|---|
| Old | 2.6; 4.6; 5.2 | 0; 273; 628 |
| New | 0; 0; 0 | 3; 68; 64 |

A stall that all peers notice counts 35 times, so about one a minute is left. It moves the devices that had news in the last 1.5 s, which is about a thirtieth of one node's. By that sum, one device in a thousand moves in a minute.

### Beside a slow node on quiet machines

This is the p99 from 2 s into the fault, in `slow_nodes::sweep`, where calm is 12 ms. Devices leave in all columns. The last is of the first form.

| Fault | Old | One window, with no rules for faults that come and go | Kept |
|---|---|---|---|
| Loss of 5%; 10% | Not run | 21; 222 | 13; 13 |
| Frozen 40 ms in 250 | 14 | 44 | 16 |
| 100 in 500 | 13 | 93 | 13 |
| 250 in 2,000 | 13 | 192 | 13 |
| 900 in 1,000 | 13 | 216 | 13 |

So those rules stay, although we had hoped to delete them. And where no device leaves, a late node's delay stays in the p99: 164 ms against 52 to 84.

## Silence

- A link may be quiet for six times its tail, from 300 up to 900 ms. The old limit rose only after a false alarm, and forgot that in 3 s.
- A zone is given up early only while some other node is heard. Before, a node whose own line stalled for 150 ms gave up both other zones.
- A crowd keeps a standby that only its front finds silent. Before, a stall of 500 ms replaced all of a node's standbys.

These three were not timed apart.

## What went, and what stayed

The four kinds of doubt, the time of calm and the emptying are gone, and stages no longer leave the replica's crate.
The ranks stay, since nodes of 0.6.0 must come to the same verdicts from the same ballots. A node without a crowd is still left by all at once: a story shows that it otherwise blames its peers.

`influx.rs` stays too. The stories of moves pass without it, but on six virtual machines a node was demoted for round trips of 20 ms while it took its devices back, and we had no run on real processes without it.
