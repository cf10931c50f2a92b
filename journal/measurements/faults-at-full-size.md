# What faults at full size led to

[The runs at full size](full-size.md) showed faults that no small cluster had. The changes of `19f029f1` each have a test in the replica's simulator or beside the code, but for the size of tables.
None of them was timed alone on real nodes.

## Slow copies
| Problem | Change |
|---|---|
| A copy pinned the sender's whole tree, and so 4.8 GB of dead tables. | It holds only the tables that have its shard's keys. |
| One shard's old entries kept every file of the log, which came to 3 GB. | A purge copies them forward, if at most a quarter of the shards hold any. With more it would free too little. |
| A copy was compared again under each new leader. | Its sender finishes it, and says so in its heartbeats. The new leader keeps its log and waits. A sender that is unfit, or whose link is delayed, gives up. |

When the old leader's copy ends, the new one can't tell whether it succeeded. It only probes the receiver's log from there, and counts nothing as stored until it is answered.

## Verdicts
- **A node whose replicas fall behind** was excused for being busy. It is now demoted after 15 s, unless over a quarter of the nodes are behind too.
- **A delayed link waited 7 s** for the place of a demoted node that looked well again. It now waits 750 ms. At first it did not wait at all, which [had nodes demoted in turn](../decisions/demotions-under-overload.md).
- **A zone was given up only once its most patient node was overdue,** and among eight nodes one is usually starved. From three nodes on, its steadiest node sets the limit. The simulated failover takes under 300 ms.

## Choosing a compaction
The tree's library compares runs of tables in pairs while flushes wait. That had taken 8 s with the tables of a 190 GiB tree. Past 32 GiB, tables now grow so that there are about 2,048 at most.
We checked the effect on a tree of 48 MB with tiny tables, on a busy machine, with three steps each. No tree of over 32 GiB has been run.

| Tables | One step of compaction |
|---|---|
| 9,688 | 1.3 to 1.9 s |
| 1,385 | 27 ms |

A step then writes more, so the free space that it needs grows with the tables. The first version had left that at 256 MiB.

## The line
With 900,000 accounts on 24 nodes, a lost zone's shards had leaders within a second. Yet the worst 10 s had a p99 of 3.3 s, because 11,000 devices stood in line while the nodes were half idle.
For the first seconds, gateways asked shards no more questions than in calm.

A turn waits for the slowest of many nodes, and those under way at the cut also wait for the failover. Both made turns late, which took places away, though fewer places hasten neither.
Devices in line got no pushes, to save time that was not short. And the line is let in until reads queue for 500 ms, in the same queue as reads that live messages need.

| Change | Its gain alone |
|---|---|
| Live reads overtake those for returns. | None that we could measure on three small nodes, whose readers took 1 to 4% of the CPU. |
| With headroom, a turn has 1.5 s, and places double with each round of turns. | A simulated line of 60, behind reads of 600 ms, took 1.4 s more where it had taken 5.0. |
| With headroom, idle places rest at six times those in use. | In a model of the line alone, with eight times, a crowd took 0.9 s in place of 2.1. |
| With headroom, pushes go on. | It was not timed. |

**The first version (`047766ee`) let in too many.** With two million accounts, up to 2,500 turns were open on a node, and the zone cost 8 s. That run also had twice the data, and demotions that flapped.
Its hubs had no time left while their machines were half idle, and headroom looked only at the machine. It now also needs the hub and the cores to rest, and counts only up to 192 places.
With that and other fixes, the zone cost 1.9 s in [the next run](full-size.md).
