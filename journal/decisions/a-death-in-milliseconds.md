# A death, in milliseconds

## The problem

With 6,400 devices on each of six one-core nodes, a death cost 191 to 260 ms at the p99 of the worst 10 s, and the goal is 50. [We had blamed the crowd's sign-ins](takeover.md#on-real-processes), and had traced nothing.

So we had the nodes log each lost link, each change of leader and each round over 4 ms, and laid that beside the lab's record, in bins of 25 ms from the kill. That logging was not kept.

## The limit

The p99 of 10 s allows 100 ms in which everything is late, or 600 ms in which a sixth is. So the first moments need not be perfect, but nothing may stop all nodes, and the seconds that follow must be nearly clean.

| Step | Least | How we counted |
|---|---|---|
| The kernel frees the process's memory, and only then closes its sockets | 11 to 52 ms | Measured, from the signal to the peers' first error. Only a shorter limit on silence could get round it. |
| A peer finds that the port refuses | 0.1 ms | One round trip |
| An election, the first commit, and word of it | About 4 ms | Three and a half round trips and three syncs in a row, with a send's 1.5 ms for two of each |
| A sender on the dead node signs in, opens its conversation and sends | About 5 ms more | Three calls |

So the dead node's shards stop for at least 15 to 56 ms. That is a sixth of the messages, and would leave the p99 where it is in calm.

## Where the time went

These runs had twelve cores of a busy machine, and half as many accounts with twice the share online. Each is one run. The generators had six cores, which the 12,800 closing sockets filled for 200 ms.
So their p99s say little (156 ms before, and 128 and 131 after the first two steps), and we went by the nodes' logs.

| Ms after the kill | `687a86e5`'s code | With the port closed first | And takeovers in turn |
|---|---|---|---|
| Peers lose the link | 11 | 19 | 20 |
| Their longest round | Not logged. All messages waited until about 250. | 30 | 12 |
| The first and the last of eight shards have leaders | | 52 and 85 | 33 and 56 |

**Every node stood still for 200 ms.** A node whose link breaks looks at who is at that address, in case a restore has replaced its peer while it was paused, and does nothing until it knows.
Peers' links already had high descriptors, so that Linux would close them ahead of the devices' sockets. The port had a low one, so it still took connections and answered none. The port now has the highest.
The stall grew with the dead node's devices, at 80 sockets a millisecond. We don't know why one run of `2c95c4c4` had only 115 ms.

**A survivor wrote to all its standbys before it read a vote.** That was the round of 30 ms, for 1,600 devices, and it grew with them. Each device that asked for itself also cost a search of all kept entries.
Now a standby takes over with its next message, or in its turn at 16 a millisecond, and each account's entries are chained. We first had those with recent entries take over at once, which was the round of 12 ms. They now only go first.

**Elections waited for ticks.** The successor already stood with no random wait, and all shards' votes already shared packets and syncs. But if its last write was under way, or it had refused a shorter log, it stood only at the next tick.
It now stands when that write ends. The gain is small. In the replica's simulator, a shard is served 20 to 25 ms after such a write ends, where it took 20 to 40.
Over random kills under load it made a difference in about one of ten, and a few still took 50 to 65 ms, which we did not trace.

**Senders waited for the crowd's lazy rounds.** With many sign-ins, a gateway lets its rounds ride with other traffic, for up to 25 ms each way. A device that signs in ahead of its time now gets a barrier of its own.

**The crowd filled the cores for three seconds,** at 90 to 99%, and up to 14 messages a second then took over 50 ms. Sign-ins now come 8 ms apart in place of 2, and lost standbys are dialled over twice as long.

**The table of sessions stalled a core for 43 and 57 ms** as it grew. Both stalls came as a node passed 14,336 connections, where such a table doubles. Sessions are now boxed.

The gains of the last four changes were not measured one by one.

**Every device that lost its standby pinged at once,** since its link had long been quiet. We found that last, in the simulator, when the story of a kill among 1,700 devices took 160 ms with three lanes.
The 480 pings held up the elections, and that let the other devices' wait for a takeover run out, so they asked too. The first pings are now spread over their interval.
The story's slowest message then fell from 145 to 35 ms, and from 160 to 50 with three lanes. With no idle devices it had been 35. The runs below are from before this change.

## Fronts

A front closed all of a dead node's tunnels at once, ahead of its other work. It now closes 2,700 a second, and at once any whose device speaks or has spoken last. No run has had a node die behind fronts since, so that gain is unmeasured.
A device that heard of its front's loss waited 50 to 100 ms for a takeover that no node makes unasked, and now asks at once.

## The result

These are single runs on an idle 32-vCPU machine, all valid and with no violation. The new ones are of `1beeccce` with the logging, and without link-time optimisation. Each figure is the p99 of the worst 10 s, in ms.

| | Before | After | Goal |
|---|---|---|---|
| A death, with 6,400 on each node | 191 to 260 (`7a24d5f3`) | 46, and 119 at p99.9 | 50 |
| A second, 10 s after the first node is back | 265 (`2c95c4c4`) | 84 | |
| A freeze after those | 221 (`2c95c4c4`) | 231, and 845 at p99.9 | 500 |
| A front is killed | 37 (`687a86e5`) | 17 | 300 |
| A front freezes | 370 (the same) | 395 | 1,000 |
| All fronts restart in turn | [Never recovered](false-alarms.md#a-stopping-front) | 15 | 50 |
| A death at half the peak | | 49, against 28 in calm | |
| A zone is cut off at half the peak | | 271 | 250 |

In that first death the links broke after 28 ms. Of the messages that took over 50 ms, 14 fell due in the first 275 ms, and 29 in the seconds from 1 to 6.

## What stands in the way

- **Most of what is left is the crowd's CPU.** The nodes took 38% of their cores in calm, and up to 99% in the third second. New standbys are paced by the devices' own dice, and not by their nodes' idle time.
  A wider spread would help one death and harm a second, since a device with no standby has to dial at once. In the second death 54 messages of one second took over 50 ms.
- **A cut zone costs the 300 ms after which a device dials a second node.** Leaders were back after about 170 ms, but 3 to 4% of messages stayed late for as long as the cut lasted, most by up to 350 ms.
  That fits senders who have just come online and dial a home in that zone, though we did not trace one. A shorter wait for a device with a message to send would meet the goal, and would add dials on slow lines.
- A dead machine whose address answers nothing after a reset, as a container's may, still stops its peers for 200 ms.
- Finding a lost node's standbys still reads every session once.

## Not built

| Option | Why not |
|---|---|
| Sending on the standby with no new sign-in | It would save about 3 ms of 5 for a sixth of the senders. The device would have to send on an old welcome. |
| Calling resting devices in as the node has time | It needs a second notice for each, and most of the cost is their new standbys, on other nodes. |
| A process that keeps the dying one's memory, so that its sockets close first | It would save the first 11 to 52 ms, only for a crash of the process, and needs unsafe code. |
