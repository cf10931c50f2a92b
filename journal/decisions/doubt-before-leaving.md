# Doubting a node before its crowd leaves

## The problem

[At the full size](../measurements/where-the-time-goes.md), on noisy machines and with no fault, all places for demotions were always taken, and whole crowds moved every minute or so. The nodes' logs and counts of accounts show why.

| What happened | The rule that fired |
|---|---|
| One node stalled for a little over 300 ms, and lost all its 20,000 accounts. | Its peers called it silent, and had every standby take over. On waking it reached no majority, and told all its connections to leave. |
| A starved node lost its crowd in one second, about a minute after its demotion. | A crowd [waited](false-alarms.md) only for the verdict to last, and a verdict is held for 30 s or more after the last late window. |
| The node that was made 150 ms late kept its crowd throughout, and lost it 42 s after the fault. | The same wait, since there had been no calm. |
| That node was demoted only after 1.8 s. | It had to displace one of six that were out for round trips of 50 to 120 ms, which every link had. |

So our first reading was wrong: the late node's 7.4 s came with two other nodes' crowds, not its own.

A cut zone's devices did have standbys elsewhere. But each of 24 nodes was asked for about 1,500 catch-ups and 2,400 handshakes a second, by our sum, where a storm showed room for about 800 devices.
Open calls reached 630,000. The device that lacked its key was compared soon after 250,000 had been in line, on a generator that lagged by 2.5 s. We did not trace it further.

## Demotion must beat the common tail

Peers were compared within a window of 250 ms, so on such machines each stood out in its turn. Now each link remembers its fourth longest stall of 16 s, and the usual link's is let pass.

In a later run, nine nodes logged every link's round trips in each window. We replayed those through a Python copy of the rules, with five of the nine as a majority, a hold of 30 s and no limit on places.
It leaves out relapses, and how leaders and devices would then have moved. Each cell has three spans, of 260, 230 and 120 s, the last with 2 million devices.

| The tail excuses | Nodes that are suspects now | Nodes that would be demoted | New a minute |
|---|---|---|---|
| Nothing, as before | 3.4; 3.1; 4.2 | 7.7; 9.4; 12.8 | 6.9; 6.8; 13.5 |
| Stalls, and streams of late frames | 2.0; 2.3; 2.1 | 4.9; 7.5; 6.8 | 5.5; 7.3; 8.0 |
| Steady delays too | 1.9; 2.2; 1.6 | 4.6; 7.2; 5.7 | 5.1; 7.0; 6.5 |
| **Writes too** | **1.5; 1.0; 1.1** | **4.2; 4.0; 4.5** | 5.1; 4.7; 5.5 |

We had expected the second row to be enough, as it was in the simulator. But a stalled process writes late too, and the rule for disks named the same nodes instead.
Those that remain are mostly the same four or five, whose round trips were two to four times the others'. Their shards are better led elsewhere.
The price is that on such machines a delay is proved in about half a second, and not in 20 ms.

## Two levels for devices

Waiting longer before all move, as we did, makes a true fault's messages wait too, and still moves everyone in the end. But few devices have anything to do in any second. So a node is first *doubted*.

- Its devices' standbys are told, and take over for a device as soon as it has news. An idle device stays, and moves when it has a call to make. That needs no new frame: a standby that has signed in already says when it takes over.
- Standbys on the doubted node stay. Replacing them was half of a move's handshakes.
- Taking a doubt back costs one frame for each standby. That is also all that one node's wrong opinion, or a stalled node's, costs idle devices.
- A silence of 2 s moves everyone, as before. A slow node is emptied at the pace of a planned move, after 20 s.

The simulator's `noise::sweep` has 12 nodes, 48 devices that send 250 messages a second, and 240 idle ones, for 60 s and one seed. Noise of 20 is made to match those machines' bare round trips.
The old code was made to wait as it would with 130,000 connections. Each cell gives noise of 10, 20 and 30.

| | Demotions that began | Dials | Idle devices that had moved | p99, ms | p99 of 10 s with a late node |
|---|---|---|---|---|---|
| Before | 1; 4; 7 | 78; 146; 492 | 32; 55; 46 | 63; 151; 317 | 177; 310; 480 |
| The tail's first row alone, with no wait for crowds | 0; 1; 0 | 0; 269; 179 | 0; 45; 68 | 66; 136; 218 | 171; 309; 418 |
| Both | 0; 2; 1 | 0; 50; 97 | 0; 0; 0 | 66; 169; 284 | 168; 309; 379 |

**The p99 hardly moves, since moves cost these nodes no CPU.** The gain is in what no longer moves: one stall of 400 ms moved 34 of 240 idle devices or their standbys, and a late node 73. Now neither moves any.
One node in twelve touches a fifth of the messages, so its onset sets the p99 of 10 s. From 2 s on, that p99 is 73, 215 and 313.

## A wrong guess

A demoted node blames no other, and we kept that for a doubted one. On six real nodes with 11,000 devices, a freeze just after another node's lateness then held messages for its whole 6 s.
Standbys had stayed on the late node, which told them nothing. A doubted node now still reports silences.

That run had 60 sends a second, on shared cores, once for each build. It shows that faults are left as soon as before. The newer build has other changes to takeovers too, and was less optimised.

| p99 of the phase; the slowest, ms | Frozen 0.45 s | Frozen 1.2 s | 150 ms late | Then frozen 6 s |
|---|---|---|---|---|
| `5e351984` | 109; 268 | 161; 312 | 51; 255 | 193; 307 |
| Now | 102; 262 | 166; 305 | 7; 191 | 172; 272 |

In the phases of the two short freezes, the nodes took 26 and 22 ms of CPU for each send before, and take 14 and 12 now. Calm phases took 11 to 19, so that figure is rough.

## Lanes share their proofs

With three lanes, the story of a delayed node had 101 late messages for its first node, where its limit is 100 and one lane gives 54. An earlier build gave 89, 46 and 77 for its three nodes.
Each lane proved the delay alone, from a third of the frames, so the verdict took 210 or 240 ms by the heartbeats' phase. A lane now passes its proof to the others, which gives 91, 39 and 63. That is still near the limit.

## Not built

- **Asking peers before a closed link counts.** A death is the case that must be quickest, so one node's closed link still moves the devices that stand by there.
- **Undoing a takeover.** A device with news has moved for good, and is invited home later.
- **A front's word is not doubted** for the standbys that pass through it, so a freeze of a whole machine for over 500 ms still replaces those.

A device with no standby now hears that its node is cut off only with its next call, or after 2 s.

## Two small changes

An invitation home that lapses is repeated after 10 s, since one failed dial kept a device away for good. While a command waits, a dial that nothing has answered is raced after 200 ms in place of 300. That was not timed on real processes.
