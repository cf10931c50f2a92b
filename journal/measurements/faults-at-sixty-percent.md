# A fault at 60% of capacity

## The problem
At 60% of capacity, the worst 10 s should have a p99 under 50 ms when a node turns slow, and under 300 ms when a zone is cut off. Nine nodes with a core
each gave 309 and 931 ms at `2e6a3908`. The slow node still seemed to cost 73 ms half a minute after its fault.

At 3,600 sends a second, a p99 over 10 s lets 360 messages be late. About 36% of all messages touch any one node of nine, as a gateway or as the leader. So everyone
must have left a slow node within about 280 ms, and a verdict took about a second. Most messages touch a zone, which was given up only after 300 ms: the whole of its goal.

## How it was measured
The people and triggers of `scripts/faults_at_capacity.py`, at 3,600 sends a second, on an otherwise idle EPYC virtual machine of 32 cores. To try more designs, the runs were shorter than
the script's: the first fault came after 14 s, a zone was out for 10 s, and a slow link lasted 4 or 10 s. **Each figure is one run.** None was void, or had a violation or a refused send.
Switches chose the designs within one build, and were not committed. Times are in milliseconds.

## What we chose
The rules of detection are in `0507a6b8`, `ce4bc927` and `2614536b`.

**A delay is told from a pause by its frames, not by waiting.** After a pause or a lost packet, the late frames come all at once. From a starved process they come as far apart as they are late.
Only a delayed link brings a steady stream of late frames, and 20 ms of that makes a suspect. The vote is as before.

**No one waits for a node whose link is late.** Its followers elect at once, gateways stop waiting for its answers as soon as the shard has another leader, and standbys hear of the verdict in the same turn.

**A whole zone is given up in half the time.** One quiet node may be pausing, but several of one zone don't pause together while the other zones speak.

**Flushes and compactions yield.** Their threads had the core's priority, and so outranked the socket threads.

| Worst 10 s | Zone | Slow link, 6 s after the zone's return | Slow link alone |
|---|---|---|---|
| Neither new rule of detection | 371 | 360 | |
| Both | **253** | 213 | **117** |
| And a sign-in is doubted after 100 ms, and standbys wait 5 to 10 s after a move | 240 | 217 | |
| The same doubt, and at least 128 devices catch up at once | 275 | 232 | |
| All three of those | 276 | 252 | |
| Both rules, flushes yield, and a late sign-in has the standby dialled | | | 104 |
| The same, and at most 12 devices catch up at once | | | 51 |

The last two rows are from a second machine. Only the two rules, and the yielding, were kept. The first row already has [the line of returning devices](../decisions/returns-take-turns.md), which came after the 931.

The slow node's aftermath had nothing to do with it. The threads' CPU time showed a burst every 30 s, which is the flush. Before the change, it gave four seconds with a p99 of 130 to 266, and a sound node was
demoted. After it, the worst second around that flush had 40, and no sound node was demoted. The p99 around the flush before that one fell from 53-94 to 34-37.

No device pings or dials more. In the simulator, single pauses of 60 to 220 ms under load demote no node and move no device, and a zone that turns distant has no node demoted.
A zone whose links all stall for 150 to 300 ms now fails over, where it did not before. That doubles their limits, as any false alarm does.

## The miss
The zone met its goal in all four runs with the new rules. The slow link did not. In the run that gave 117, these messages took over 50 ms, where 360 may:

| Sent | Late | Why |
|---|---|---|
| In the first 200 ms | 262 | Nothing tells a delay of 150 ms from a pause until its first frames arrive. |
| From 200 to 500 ms | 93 | The node's 900 devices sign in and catch up elsewhere, on nodes that were 80% busy. |
| In the rest of the 10 s | 114 | The sender had just connected, to the slow node that it remembered as its home. |

- **The first part is near its floor.** Leaving a node on silence alone, before 150 ms, would make a failover of every pause, and such a pause costs less than a failover. With more nodes, each one's share shrinks.
- **The second is the catching up.** More places made it worse, and a limit of 12 nearly removed it. A fixed limit would starve a large or distant cluster's line, so it was not kept.
  Places that stop growing while sends are slow to be saved are the next thing to try.
- **The third fell to about 40** when a sign-in that took 15 ms more than two handshakes had the standby dialled. That was not kept. Those runs used up to 15% more CPU, though on the other machine,
  and the lab's bad link does not delay handshakes, so a real one would gain less.

## What failed along the way
- **A deposed leader spoiled its heir's election.** Its entries kept arriving, and each ended a pre-vote. Ignoring them at the candidate alone made it worse: the voter then got ahead between the pre-vote and the vote,
  and the slowest simulated message went from 243-386 to 380-409. A replica that is about to stand now ignores them, which gave 232-249.
- **A refusal outlived its link.** A node that is cut off now gives up sooner, which showed that a device waited out that node's 100 ms before it asked the next one for a run.

The death of a node was not measured again, and no run looked at a node that is demoted while it catches up. The quick rule excuses such a node, but the windows don't.
