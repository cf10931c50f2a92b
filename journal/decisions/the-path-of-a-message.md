# The path of a message

## The problem

At half the peak a message took 10 ms, and 20 at p99, where the goals are 5 and 12. [At the full size](../measurements/where-the-time-goes.md) it took 31 ms against a limit of 12. Replication was five sixths of a leader's time.
A send's CPU was also to fall to 0.7 of 0.6.0's. **On these virtual machines the two goals pull against each other, and the one for CPU is missed.**

## What a message met

This is counted from the code, for a busy node with fronts and workers on other threads.

| On the path | 0.6.0 | Now | The least |
|---|---|---|---|
| Crossings between machines | 6 | 6 | 6 |
| Syncs, one after another | 1 | 1 | 1 |
| Hand-overs between a node's threads: link, worker, lane; lane, log, lane; lane, worker, link | 6 | 3 | 0 |
| Waits for a thread's next round | 8, of 1 ms each | 7, of 0.4 to 1 ms | 0 |
| The follower's wait for its next write | Up to 4 ms | Up to 1 ms | 0 |
| The leader's wait for its own last write, before it sends | Up to 3 ms | The same | 0 |

Frames that ride along for 25 ms were never on this path. The leader already sent to both followers before its own sync, took the quicker answer, and could commit without its own disk.

## What a pause buys

The commit "Try shorter rounds, turns in two passes and a spare follower, behind switches" has these switches. They changed every 2 s within a run, forward and then backward, so each cell has two windows. The machine had 32 otherwise idle vCPUs of an EPYC, and the build was a release.
Flushes were held back, and the CPU leaves their threads out. The generator's p99 lag was under 3.3 ms, and no run had a violation.

| Six nodes at half the peak | p50, ms | p99, ms | µs a send | Wake-ups of lanes, workers and logs |
|---|---|---|---|---|
| As 0.6.0 | 9.3; 9.0 | 17.9; 16.4 | 1,128 | 3.4 |
| No gap of 4 ms between appends | 8.1; 8.2 | 15.7; 19.2 | 1,241 | 5.3 |
| That, with no gap of 1 ms and no wait at the leader. All further rows have this. | 7.9; 8.1 | 15.3; 17.2 | 1,255 | 5.3 |
| Rounds of 0.5 ms | 5.4; 5.7 | 12.1; 12.8 | 1,444 | 7.4 |
| Rounds of 0.25 ms | 4.0; 4.2 | 8.5; 9.8 | 1,628 | 9.7 |
| No rounds | 3.0; 3.1 | 8.4; 9.7 | 1,715 | 10.6 |
| No rounds, but with the gap of 1 ms | 3.4; 3.3 | 8.8; 10.0 | 1,684 | 9.4 |
| No rounds, but with the leader's wait | 3.4; 3.2 | 9.8; 8.6 | 1,751 | 10.4 |
| A turn in two passes, in rounds of 1 ms | 7.5; 7.6 | 13.5; 15.3 | 1,310 | 5.6 |
| The same in rounds of 0.5 ms | 5.3; 5.3 | 10.2; 12.0 | 1,494 | 7.3 |
| Rounds of 1 ms, with no rest while a write is out | 5.6; 5.7 | 11.8; 13.4 | 1,506 | 7.0 |
| No rounds, and a spare follower | 3.2; 3.4 | 9.0; 9.8 | 1,645 | 10.1 |
| Another run: as 0.6.0 | 9.0; 9.2 | 16.5; 17.7 | 1,071 | 2.9 |
| Workers kept on the hub, in rounds of 0.5 ms | 5.8; 7.4 | 12.9; 20.7 | 1,174 | 3.9 |
| The same with no rounds | 4.3; 6.1 | 12.8; 17.2 | 1,328 | 4.8 |

| 24 nodes, each with the sends of one lane of the full size | p50, ms | µs a send |
|---|---|---|
| As 0.6.0, which keeps hardly a round at that rate | 2.9; 3.1 | 2,808 |
| Rounds of 1 ms | 5.5; 5.8 | 2,216 |
| Rounds of 0.5 ms | 3.9; 4.0 | 2,642 |
| No rounds | 2.5; 2.6 | 2,804 |
| A spare follower, in rounds of 1 ms; with none | 7.3; 5.8 and 3.0; 2.6 | 2,209 and 2,541 |

**Each wake-up costs about 80 µs there, with the cold start of what follows it.** All the rows lie near one curve, so no arrangement of the pauses gives both goals.

## What was built

Local figures are from ten cores of a Xeon whose other cores were full of compilers, in builds without LTO. Switches changed within one run, so compare only a table's own rows.

**Rounds are as long as a write to the log, from 0.4 to 1 ms, and the gap of 4 ms is gone.** A machine whose disk is quick gets the short rounds that the goal for delay needs. Those of the full size, whose writes take about a millisecond, keep the round that saves a fifth.
A round that would gather under a tenth of an entry is not kept: its rest is then one more wake-up.

**A lane writes a quick log itself,** in place of its rest. A second thread sleeps on a timer, and runs the lane if the write lasts for 1.5 ms. Setting and clearing the timer wakes no one. The log's own thread is used if writes are usually slower than that, or the lane has no time for them.

| 12 nodes, at 143 sends a second each | p50 of four windows, ms | µs a send |
|---|---|---|
| Rounds of 1 ms: the log's thread | 5.6 to 6.3 | 2,431 |
| In place | 4.8 to 5.3 | 2,369 |
| Rounds of 0.4 ms: the log's thread | 3.5 to 5.1 | 2,639 |
| In place | 3.2 to 3.7 | 2,574 |
| No rounds: the log's thread | 2.3 to 2.8 | 2,636 |
| In place | 2.3 to 2.7 | 2,561 |

On cores that were shared with a hundred compilers, it took the p50 from 158 to 243 ms down to 102 to 140, and the p99 from 970 to 1,460 down to 530 to 1,150. That run was void, and some of its gain is only that two threads get a larger share of such a machine.
We had hoped for 9% of the CPU, and got 3%. The sync's own two sleeps leave the lane as cold as its rest did.

On the idle EPYC, with rounds of 1 ms and the twelve nodes below, it took the p50 from 7.4 or 7.5 ms to 6.8 to 7.0, for the same CPU. At half the peak it saved 1 to 4% of the CPU, and the p99 was about 1 ms worse.

**A worker with at most eight frames can take their links' turns itself.** That is `b2c95221`, which is taken out again for now, since no one has tested it under faults. These are four windows each on the idle EPYC, with 12 nodes of two lanes, 16 fronts and 3,470 sends a second of `returns.toml`.

| | p50, ms | p99, ms | µs a send | Of that, the links' threads |
|---|---|---|---|---|
| The link's thread is woken | 5.3 to 6.8 | 10.6 to 13.8 | 4,544 | 535 |
| In place | 4.9 to 5.8 | 9.9 to 11.3 | 4,395 | 301 |
| With rounds of 1 ms: woken | 6.8 to 7.0 | 11.6 to 13.5 | 4,199 | 500 |
| In place | 6.7 to 7.1 | 12.3 to 13.0 | 4,094 | 299 |

The first version saved no wake-up, since `h2` wakes its own task whenever it is given bytes. The worker now polls twice. On crowded cores, two void runs showed no gain, and up to 9% more CPU.
With one lane in place of two, that cluster took 3,842 µs against 4,233, and its p50 was 0.6 ms less.

**A shard's changed rows are written back 64 at a time before it is frozen.** In a profile, each of 24 freezes held its lane for 3 to 9 ms, and they were the only long stalls besides the heap's page faults. Its gain in the p99 was not measured by itself.

**A turn looks only at the peers that it has traffic for.** This was [tried before](a-turns-fixed-costs.md#tried-and-taken-out-again), and lost in the noise. On 24 nodes the walks over all peers were about 7% of a profile.

## The result

These are single runs of the row `half-peak` on the idle EPYC, valid and with no violation. They have the other work of that day too. 0.6.0's figures are three earlier runs on a machine of the same kind, and did not take turns with these.

| Times in ms | p50 | p99 | A death | µs a send |
|---|---|---|---|---|
| 0.6.0 | 10 | 20 | 41 | 1,284 to 1,360 |
| The goal | 5 | 12 | 25 | About 930 |
| Rounds of at least 0.4 ms | 5.4 | 14.3 | 27 | 1,429 |
| Rounds of 0.25 ms, with the workers always on one other thread | 4.7 | 12.1 | 19 | 1,500 |

A least round of 0.25 ms is `6421cb86`. It should lie between the two, but was never run, so the default stays at 0.4 ms. The first run also played the lost zone, which cost 322 ms against 0.6.0's 246. We did not trace that.

## What lost

| Design | Why |
|---|---|
| A turn in two passes: peers' frames and the flush first, and then devices and followers' applies | It gained 0.2 to 0.5 ms for 4% of the CPU, which a shorter round does as well. We had expected 2 ms. |
| A spare follower, whose entries, sync and answer ride with other traffic | It saved 4% on six nodes, 9% on 24 with no rounds, and nothing with rounds. A message then waits on one chosen peer, and a new leader needs one more round trip to find the spare's log. The trial had no timer to call the spare in, so those gains are upper bounds. |
| A leader that sends at once while its own write is out ("Send commands to the followers while the leader's own write is out") | It gained 0.2 ms with a quick disk, and moved the simulator's stories. Two of the replicas' 270 then failed, and we had no time to trace them: `a_removed_replica_is_kept_whole_until_its_shard_has_all_its_copies` and `a_copy_is_pieced_together_although_a_checkpoint_is_damaged_too`. |
| Direct writes with `O_DSYNC` | A C program took 57 µs of CPU and 3.3 sleeps for each, against 53 to 60 and 3.3. The virtual disk has no forced writes. |
| The log's thread sends the followers' answers | Not built. Frames carry the count of writes, which must never go back, and a lane may have to stop before any output. |
| Entries as bytes | Not built. Their parsing and encoding between nodes is 3% of the profile below. |

## The batch for leases

A lane asks every peer for its terms every 2 s once a worker has wanted leases. On 24 nodes, such batches ran 43 times a second for returns, and took 4.5% of a node, or 0.4 ms each with their answers.
So the one for leases takes 0.2 ms a second there, and calculates to **0.02 cores at the full size**. Its frames ride with heartbeats. It stays.

## What stands in the way

This is a profile of 0.6.0 at half the peak, with call stacks, on the Xeon.

| Share of the nodes' CPU | |
|---|---|
| Devices' sockets, their TLS and parsing | 15% |
| Raft and applying on three replicas, with dry runs | 14% |
| Handshakes | 13% |
| Links between nodes: the kernel, TLS and parsing | 13% |
| Gateways: inboxes, pushes and answers | 11% |
| Flushes, regrouping and compaction | 8% |
| Signatures | 7% |
| Queries | 6% |
| The log | 3% |
| The rest | 10% |

Here replication is under a third of the work, so even none at all would barely meet the goal for CPU. A pause is the only lever that is worth a fifth, and the goal for delay spends it.
