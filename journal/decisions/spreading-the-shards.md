# Running a node's shards on several threads

## The problem
With the gateways on cores of their own, one thread still ran every Raft group, every query and every feed. On three nodes of
eight cores, with the peak's mix, that hub used 0.78 of a core at 6,000 sends a second and 0.95 at 9,600, where the median was
102 ms. Five cores of each node were idle.

## Options
**Each core owns a `RaftHost` for good,** as [the earlier design](splitting-the-node.md) had it. Its list of obstacles is a list of
protocols: numbered orders with buffers that wait for them, a scheduler for the disk's lanes, merged heartbeats, and a marker
algorithm between cores. Each would have restated a rule on which saved data rests. It was not built.

**Fork and join within a round** is as safe as one thread, and [had already failed](../measurements/splitting-the-core.md).

**Spreading and gathering** was built. We saw that all those obstacles belong to rare work. Frequent work is Raft's messages,
proposals, applying, queries and feeds, and each piece of it touches one group. So the hub *spreads* its groups into *shares*. Each is a
`Host` behind a lock, with a copy of the node's control, and does only that routine work. For anything else the hub *gathers*: it waits
for the turns under way, moves the groups back, and runs the code that it always ran. It does so at least at each tick, every 25 ms.
Fences, old disks, copies, repairs, purges and markers did not change. Gathering is the default of every call, and `is_routine` lists the
exceptions, so code that is added later is safe without knowing of threads.

The price is a pause of all shares at each tick, and at each chunk of a copy. A thread that loses its processor within a turn also holds up
the hub. That does settle one obstacle: a stuck share stops the node's heartbeats.

## What still needed a rule
| Danger | Rule |
|---|---|
| A group notes the number of the next write, and that write leaves before its entries are handed over. | A share uses no number. It learns the real one under the lock under which it hands them over. |
| A share's group has begun to serve, and takes a command before its leap. Or it is removed, and its last write lacks the record of that. | A share *halts* at any such news. Nothing that it has for the log or for Raft's peers goes out before the hub has gathered. |
| A fenced process's message is read after the fence, or an answer to it is sent. | Before a frame that is not routine, a link's change or an operator's word, the hub reads all mail and takes all that is unsent. |
| A round is answered ahead of a share's feed. | Each share gives its part of the terms behind its feed. Parts under different incarnations are not joined. |
| Presence comes after a round. | It is one table, which the hub writes before it posts the round. |
| Shares overdraw a full disk's reserve. | A full node does not spread. Other budgets are copied, and can be overshot for one tick. |
| A share's thread is starved. | The hub reads mail that has waited for 50 ms. |

At first every gathering read the mail too. That is simpler to argue, but gives the hub the Raft work of all shares for as long as it has waited
for the slowest. Timers and jobs now pass the mail, as they would pass a late frame. That step was not measured by itself.

Shares have threads of their own, and not those of the gateways. A gateway's round can be a thousand socket writes, at a lower priority, and a
message passes a share four times. This was judged, and not tried.

## Figures
One run each, on an idle EPYC virtual machine of 32 vCPUs: three nodes, the people of `workloads/mix.toml`, 0.3 connects a send, and 5 s
at each rate in turn. The code was this change before it was merged. Each cell has the median and the p99 in ms, and then the hub's cores.

| Sends a second | Eight cores, never spread | Spread by load | Always on three threads | Two cores |
|---|---|---|---|---|
| 2,000 | 2.4; 11; 0.58 | 2.8; 12; 0.59 | 3.1; 12; 0.60 | 2.5; 14 |
| 4,000 | 3.1; 9; 0.70 | 3.9; 10; 0.58 | | 9.4; 66 |
| 6,000 | 6.8; 57; 0.78 | 6.5; 51; 0.42 | 5.9; 22; 0.42 | 59; 322 |
| 8,000 | 23; 226; 0.88 | 8.5; 39; 0.36 | | |
| 10,000 | 102; 399; 0.95 | 28; 99; 0.48 | 12; 34; 0.43 | |

**The three runs on eight cores are void,** since the generator filled its own eight cores from 10,000 on. The nodes then used 3.5 of theirs. So
these show that the hub has stopped growing with the load, and not what a node can carry. With sends alone (`flood --rate 0 --secs 4`), two cores a node
gave 31,900 a second. Eight gave 60,600 unspread, 74,700 by load and 85,100 on three threads.

Spreading is dear at light load: at 2,000 a second, three threads took a send from 1,460 to 2,210 µs. So a hub spreads only when it is strained even without
its gateways. On two cores it no longer does at all; the column above is from before that.

## Tests
The replicas' simulator draws a count of shares at each start, and gives them turns at seeded moments. `SPREAD=1` plays all its stories that way. That found two
stalls, both because the map's group stays with the hub: its reads were posted to a share, and it never heard of a write that ended while the rest were spread.

Three scripted stories fail with `SPREAD=1`. Two fail as often on other seeds without it: `slow_disks_and_shared_stalls_cause_no_election` (25 of 40 without, 29 with) and
the pieced copy with a damaged checkpoint (7 of 10 either way). The third looks for erased leftovers the moment that the cluster is whole; it failed on 2 seeds of 11, and on none without.
That was chance. Leftovers go at the disk's next survey, which comes every 250 ms. In 22 seeds they outlasted that moment in 3 with `SPREAD=1` and in 4 without, by at most 151 ms.

The random story with shares passed 540 seeds. The whole simulator passed at least 400 seeds of each of 12 modes, and 1,000 of most; a third of its seeds spread. On real processes,
`lanternpost-lab chaos --spread --scale 0.3 --hold-secs 3 --secs 240` passed on three nodes and on five. With the numbering of writes and the reading of mail before a fence taken out, three of the four tests in
`host/share_tests.rs` fail. Halting has no scripted test, and the pause at each gathering was not timed.

## Why it was deleted
All of a node's links and its one log stayed on the hub, and every tick stopped every share. One node on eight cores saved only 2.6 times what it did on two. [Lanes](lanes.md) replace it.
The last commit that has it is `26d698fd`.
