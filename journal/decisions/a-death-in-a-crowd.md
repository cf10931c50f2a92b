# A death in a crowd

## The problem

With 6,400 devices on a node, [a death cost 8 ms](a-death-in-milliseconds.md). With 77,000 it [cost 9.6 s](../measurements/where-the-time-goes.md), and twice the dead node's devices moved.

## What the full size showed

We read two runs' logs and metrics, and the second also logged each worker's queues. They had two causes between them.

**The dead node's neighbours were overrun.** A node leads about eight shards, so its devices stand by on at most eight others, and on some of those by the ten thousand.

| After the death | In the first of those runs |
|---|---|
| 0.02 to 0.1 s | Peers lose the link. Each worker tells its standbys at 16 a millisecond, which is 96 on a node of six. All 320 fronts close their tunnels together. |
| 0.1 to 0.5 s | By the code, a device that has not been told within 100 ms asks, and one with no answer in 400 ms signs in and catches up. One neighbour's packets double, and its workers wait 5.7 s for a CPU in 1.5 s. |
| 0.7 s | Its peers call it silent, so its own 60,000 devices move. |
| 1.2 s | The same happens to a second. |
| Until 9 s | Two to four shards have no leader. |

**A gap in one shard's feed had a node check every session.** That was all of the tail in the second run. One node asked for 125,000 roles and told 62,000 devices to catch up.
Those questions queued ahead of real sign-ins for the full 10 s that anything may wait, and were then asked again. The first run had next to no such notices, so its open calls were sign-ins.

## The limit

In the 100 ms that the p99 of 10 s allows, only 0.25% of the devices have news at the daily peak. All others can wait for minutes, as long as their standbys will push what comes.
Moving one device costs its node about 1.3 ms on this machine, with its new standby, and each new tunnel costs a front 2.3 ms. So a worker with 6,600 to take needs 9 s of CPU, which is fine over a minute and ruinous over ten seconds.

## The changes

| What grew with the crowd | Before | Now |
|---|---|---|
| Telling the standbys | 16 a millisecond on each worker | The same on each node, and a quarter of it after 2,000. One with news is still told at once. |
| Devices that ask to be taken over | All, after 100 ms | A front says why it closes a tunnel, and the device then waits in proportion to the crowd. |
| Their sign-ins | All within 20 s, whatever the node could do | A timetable of 31 a second on each worker. The node calls them in sooner, at 120, while it has headroom. |
| Replacing lost standbys | All within 25 s | 500 a second for each dead node, within two minutes |
| A front's closing of tunnels | 2,700 a second | 1,000 a second, or all within about 4 s |
| A stopping node's devices | Each fetched its facts there, and then signed in and caught up at once | They rest, as after a death. |
| Telling everyone of a silent node | All within 2 s, and again when it is back | 3,200 a second on each node |
| Looking for devices that are away from home | Two passes over all sessions, twice a second, for 30 s after any change of leader. That was the top of the workers' profile. | One pass over the table of accounts. Only those whose home is up and elsewhere are read. |
| Finding a lost node's standbys | Two passes over all sessions | An index |
| A gap in a feed | Every role is asked, and every device catches up. | Below |

### A gap

We first thought that a gap in one shard could hide the removals of only that shard's accounts. But each shard also passes on every account's device sets, and that is what keeps its later entries from a removed device when the account's own feed lags.
So every session is still distrusted, and the argument for removals is unchanged. What has gone is the hurry. A session's role is asked with its next push or call, which waits for that.

Only an account on that shard can have missed word of its own, and only one with a conversation there an entry. A sign-in already brings the account's shards, so a session keeps them in 32 bytes, and forgets them when the account registers at another, or a gap may have hidden that. We had missed the second case, and a model reader found it.
Those devices are told as promptly as before. With 256 shards they are a few percent of a node's, or an eighth if the shard is one that the node leads.

### Who may rest for long

The first version let every idle device rest for up to five minutes. A model reader found that a message which the takeover had missed then waited as long, and we wrote that into P4 as an exception. No gain may weaken a promise, so the exception is gone again.

Each standby now keeps one time: when it last passed over an entry, a change of its account or a registration, or had a gap in one of its shards, or else when it signed in.
If that is later than 10 s before its node noticed the failure, the device may lack something. Its place on the timetable is then folded into the first 18 s, and it is called in before the others.
A node that holds a push back for over 10 s and is not even doubted is in a severe overload, which P4 already excepts. A device that already rests is told to sign in at once after a gap, a change of its account or a registration.

This has stories in the simulator, but came after the runs below. [One run with it](../measurements/crowds-measured.md#a-death-behind-fronts) had a worst p99 of 51.6 ms, against 46 to 50 in three without, on another machine.

## On one machine

Three nodes of one core had 13,500 devices each, which is the full size's density for a core. Six fronts had six cores, the generators five, and there were 207 sends a second, with the data in memory.
Each figure is one run without link-time optimisation, on a machine whose other cores were full. None had a violation or a gap in a feed. Times are in ms.

| | `5e351984` | With the paces for each node | And the slower paces (`ea7d5ec9`) |
|---|---|---|---|
| A death: p99 of the worst 10 s | 116 | 243 | 237 |
| Its first half second: the slowest message; the generators' lag | 219; 104 | 403; 273 | 396; 300 |
| From 1.5 to 4.5 s, in each half second: p90 | 37 to 59 | 8 to 9 | 9 to 15 |
| The 15 s after it: p50 | 13.9 | 4.6 | 4.6 |
| The node's return: p99 of the worst 10 s | 74 | 91 | 35 |
| A freeze: the same | 356 | | 310 |
| Until a moved device is current: p99 | 19,600 | 68,400 | 62,100 |

**This size shows the crowd's load, and no collapse.** Before, the survivors' cores were full for 15 s. They are now at 75 to 99%, much of it handshakes at a low priority.

**The first half second got worse, by a mistake of ours.** A front marked all of a failed link's tunnels for the notice, and the failure itself wakes them all. So 25,000 devices heard it at once and hung up together, which stalled the generators.
We first blamed the pace of closing, and slowed that for no gain here. The notice now leaves with each tunnel's close. With that, [three runs among 126,000 devices](../measurements/crowds-measured.md#a-death-behind-fronts) had a p99 of 64 to 70 in the first second, against 187 to 224 for `5e351984`, and of 46 to 50 in the worst 10 s, against 100 to 129.
No change has been timed by itself, and those runs had no stopping node and forced no gap.

What stands in the way is the CPU of a move: 2.3 ms at a front and over 1 ms at a node. A frozen node also costs the 300 ms in which it is not yet called silent.

## What it costs

- **An idle device is not current for longer.** It shows its messages, and says that it rests. That lasts a minute with 6,600 to each worker, and up to five on a node with no headroom.
- **A second failure finds more devices with no standby,** for up to two minutes in place of 25 s. They dial at once, as they did before.
- **If only one front loses a node, no standby takes over unasked.** Its devices wait for up to 10 s on a node with 80,000 connections, and then ask and catch up. Fronts could tell the two cases apart by what the other nodes say, which we did not build.
- **Devices that may lack something come whatever the headroom.** At the peak that is up to a fifth of them, or 85 a second more on a worker with 6,600. If all standbys are new, it is all of them, as before.
- **After a gap, each device's next message takes one more round trip.**

## Not built

| Option | Why not |
|---|---|
| Pushing on both connections always | It needs no takeover at all, but doubles the pushes in calm, on nodes, fronts and phones. |
| Leaving idle devices' tunnels open to the dead node | They would go on saying that they are current. |
| Spreading a shard's standbys over all nodes | Only its second replica has their inbox, so each would ask all of its shards. |
| Calling devices in for their new standbys too | Those dials load other nodes and the fronts, whose headroom the caller does not know. |
