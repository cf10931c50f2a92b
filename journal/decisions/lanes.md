# Lanes

## The problem

One thread, the hub, had all of a node's links and its one log. [Spreading](spreading-the-shards.md) lent the shards to other threads between ticks, but every frame and every write still passed through the hub, and every tick stopped all of them.
One node saved only 2.6 times as much on eight cores as on two. A prototype with a stand-in for the store's work gained 2.1 times from six cores with one replicating thread, and 5.5 with one on each core.

So each thread was to own some shards, a log and links for good. That had been [turned down before](splitting-the-node.md), because threads that share one node's identity have to restate every rule on which saved data rests.

## What a lane is to its peers

The hard part was not running several `Host`s. It was how a cluster with one gets to several while it serves.

| Option | Verdict |
|---|---|
| Lanes share the node's incarnation and fences, so that their number is each node's own affair. | A fence would have to reach every thread before any reads on, and an answer would wait for several logs. That is the design that was turned down. |
| Each lane is a cluster of its own among the same nodes, with the same number everywhere. A change clones each disk at a restart. | It is the simplest while nothing changes. But nodes with different numbers can't talk, so a change is a rolling partition, with a moment at which no side has a majority. It needs new code that clones a log and a tree, and could never lower the number. |
| Each lane is a node of the map. | Changes are free, but every lane talks to every other. Twelve nodes already cost 1.5 times the CPU of six. |
| **Raft takes each lane for a node, while the map lists machines.** | **Built.** |

A host's id is its node's number with the lane in the top bits, so the first lane is the node of earlier releases. The map has each node's number of lanes. From it each host derives a map of hosts, in which a shard's homes are the right lanes of its
nodes, and which lists only hosts of its own lane. All of replication runs on that derived map unchanged.

A change of number is then only a change of homes. The replica is copied, promoted and swapped as when a node is drained. That works upward and downward, for one node at a time or all at once, and after a restore. It needed no new rule about disks.
A lane that is lost or put back is a node that is lost or put back.

Three things did need a rule.

- **Two voters on one machine.** A swap has both for a moment. If another voter left then, that machine alone would be a majority. So a swap takes the voter of its own node, only one node is doubled at a time, and nothing else leaves meanwhile.
  Our first rule still let a swap that was held up end with both as plain voters, as other swaps do. In 1 of 600 seeds that node then lost its disk, and the shard two voters of four.
- **Who links to whom.** Finding a cut link, a detour or a slow peer assumes that all listed hosts should reach each other. Linking only those that share a shard would break that, so during a change all link to all, and afterwards only like lanes do.
- **A first lane from before a change.** It has stale replicas of shards that now live in other lanes, and its map's group may be stopped, so the map can't be told. `trust-disk` would have chosen among the hosts in reach, and so the stale replica. We found that by reasoning.
  A host with such a replica now links to all, whatever the map says.

The mode `lanes` also found, in 3 of 600 seeds, that `trust-disk` waited for lanes which a stale map listed and their nodes no longer ran. Heartbeats now say how many run.

## What was one for each node

| Thing | Now | Why |
|---|---|---|
| Incarnations, counts of writes, fences, witnesses, detours | Each lane's | They are about a log, or a link. |
| Verdicts on slow nodes | Each lane's, from the round trips of all. Devices hear those of the first. | One busy lane is a reason to move its shards. See [below](#a-slow-machine). |
| The map | The first lane's group. Lanes share the newest copy. | Only committed maps are passed on, so any source will do. |
| The date | The first lane's | Cores already ran it on from a bulletin. |
| The running time | One count behind a lock | A leader judges a command's time by it, and a node counts as current once it leads. Either may be in any lane. |
| Presence ahead of rounds | In each lane's queue and link | It costs a message for each lane. |
| Device sets ahead of entries | Unchanged | A shard has one lane. |
| Wake-ups | A saved message is handed to the other lanes | Its readers' shards are there, and so are the links to their leaders. |
| A follower's note | Joined from all lanes | Cuts at version 6 need no order between shards. |

A queue to a core is bounded by leaving the links unread. Dropping pushes and declaring a gap was the other option, and would have made every device of that core ask again just when it was behind.

## A slow machine

At first each lane judged by its own links alone. In the simulator a node that froze for 25 ms in every 100 was then demoted after 1.25 s with one lane, and with three not within the story's 4 s, by any lane that we watched. The p99 stayed at 31 ms, against 13.
A link is timed only while it is in use, and each had a third of the traffic, so too few windows met a stall.

We guessed that the first lane only failed to hear the others' verdicts, but there were none to hear. Timing all links whenever one is in use would cost packets, and was not built.
Instead a lane passes each round trip to the others, which count it as a stall of their own link to that node. It is passed at once, since a whole window's figure could make one stall count in three windows.
The trips of a busy lane are not passed on, because its excuse would not come with them. This has run only in the simulator.

## The stories with three lanes

The simulator's scripted stories were written for one lane. With three, 14 of the cluster's failed at first, and 16 of the chats'. None showed lost data, a wrong answer or a stopped shard that was due to lanes.

| Cause | Stories |
|---|---|
| The story looked at the first lane alone, or gave only that its order. | Most |
| It staged its fault by the luck of its seeds. One lane fails the two that we swept too, at 2 of 88 and 1 of 20 seeds. | A message that overtakes a setting, a bucket's state at a cut, and four more kinds |
| A slow machine was not found, as above. | 1 |
| A replica took the jitter of links for a new departure of a device, and woke it early. One lane did so too, in 1 of 12 seeds. | 1 |

Three still failed with three lanes, and were run with one. The second has since got [budgets for three](../bugs/replaced-tests.md#the-costs-with-three-lanes).

- At the peak the same load takes 78% of the nodes' CPU, against 67%. In 1 of 5 seeds the busier trial then needs about 34 s to get over a lost zone, where 30 are allowed. It is the same without the passing of round trips.
- A send costs 29 messages in one of the cluster shapes of `costs`, where the budget is 27.
- A control that turns a rule off is caught by another assertion than the one that it expects.

## The default

Only founders choose, and only once. If every start chose by the CPUs, a node on a larger machine would move all its data and leave the cluster mixed for good.

## What it gained

These are single runs on a 32-vCPU machine that ran nothing else, on a build of the lanes from before inboxes, whose commit was not kept, so trust only the large differences. The load is the peak's mix.

| One node with no peers | Saved a second | p50, ms | p99, ms |
|---|---:|---:|---:|
| 1 core | 1,657 | 8.8 | 48 |
| | 1,970 | 33 | 710 |
| 6 cores, 2 lanes | 7,996 | 15 | 65 |
| | 9,605 | 109 | 576 |
| 6 cores, 3 lanes | 8,005 | 10.7 | 42 |
| | 9,865 | 39 | 197 |
| | 11,188 | 235 | 1,163 |

At like delays that is 4.8 times one core, and 5.7 times when both are overloaded. The goal was 5. The run with six cores and one lane timed out, so we can't say how much of this is due to lanes.

| Six nodes at half the peak | p50, ms | p99, ms | CPU, µs a send |
|---|---:|---:|---:|
| 1 lane | 10.8 | 41.7 | 1,409 |
| 2 lanes | 9.3 | 24.2 | 1,520 |
| 1 lane, rounds of 400 µs | 6.5 | 28.9 | 1,663 |
| 1 lane, no pause between rounds | 4.3 | 23.6 | 1,801 |

All of these **miss** the goal of 6 and 15 ms. The pause buys a fifth of the CPU with over half of the median, and we left it as it was. No setting of it cured the tail.
