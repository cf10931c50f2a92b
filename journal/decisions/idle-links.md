# Idle links

## The problem

[With 2 million devices and no sends](../measurements/where-the-time-goes.md), the nodes took 40 cores, where the limit is about one, and passed 880,000 packets a second.
Each of 11,520 links between fronts and nodes had 15 pings a second, which is too few to share a packet by chance.

We rebuilt that shape on one machine: 12 nodes, 8 fronts and 17,000 light devices, so that each of 96 links has as many devices as at the full size. The population and traffic are those of `two-million-online`, with no returns.
The servers and generators had 14 vCPUs to themselves, beside compilers on the others. The builds had no link-time optimisation, and the machine has no counters of instructions.
Packets are the kernel's counts for each socket (`ss -ti`), and times and wake-ups are those of each thread in `/proc`, over 16 s.

| What a link carried each second | Packets | At the full size |
|---|---|---|
| Pings and beats, to the node | 17 | 196,000 |
| Answers and beats, to the front | 17 | 196,000 |
| Bare acknowledgements | 16 | 184,000 |
| Heartbeats between two lanes of different nodes, counted at both ends | 2 × 66 | 330,000 |

The last column is calculated, and its sum is within 3% of what the full size showed. So two fifths of those packets were never the fronts'.
For each ping, with its share of the beats, the fronts woke five times and the nodes' threads for links twice. It also woke a hub, which then took a whole round.

## Options

| Option | Verdict |
|---|---|
| The front answers pings, or vouches for its devices | No. A node's answer comes behind all its earlier pushes, which is how an idle device knows that it lacks none. A front could then hold pushes back for ever. |
| Devices ping less often | No. It lengthens the 17 s that a dead line may go unnoticed. |
| The front guesses pings from their size | No. Some calls that a person waits for are as short. |
| **The device marks its idle ping, and the front holds that** | Chosen. |
| Held pings leave with any other bytes | Not built. At the peak a link has about five such chances a second, and each would bring an answer and its acknowledgement. One round has three packets in all. |
| Pings ride on ten beats a second | Measured, as the watched links below: 27 packets, against 50. The beats are the floor. |
| Four beats a second, with the same limit | Not built. It comes to 12 packets, and leaves no room for a retransmission. |
| **A few nodes watch each front closely** | Chosen. |
| All fronts beat to a node at the same instant | Not built. It saves wake-ups, but 4,800 pings at once would hold up messages. |

## What was built

**The unhurried ping changes no deadline.** It leaves 1.5 s before the usual one is due, and its answer spares that one. With no answer, all goes on as before. So nothing rests on the front, and a device sends about 7% more pings.
The mark is an empty WebSocket message, which needs no version. Our first plan was to hold the usual ping, and let the device wait longer. That touched every rule that asks whether a ping is open.

**A link has one round a second.** The front sends its held pings with a beat. The node waits 5 to 25 ms for its workers' answers, and sends them with its own beat, before the kernel would acknowledge by itself.
A round with 64 pings leaves at once, so that a large front's rounds stay short. A front's links take their rounds in turn, and all deadlines fall on one grid in each process.

**Only the front asks.** A node answers whatever it hears, so a front that has written anything knows that it should hear within half a second.

**Three nodes watch over a front,** one in each zone, with ten beats a second. Two of them are believed. A lost zone takes only one of a front's watchers with it.
A watcher sees too few fronts to judge whether silence is [credible](false-alarms.md), so the front that hears of it judges. The old rule, that most nodes agree, still holds beside this one, and finds a killed front.

**Nodes tell fronts which peers are silent.** When two name one, a front asks it at once, and counts up to 300 ms as already passed. So its notice comes as soon as before.

**Each of a node's threads for links has its own runtime.** In a shared one, the thread that is woken for a push wakes another to look for work.

## Figures

These are two runs of each build, idle, and one at the peak's share of sends. A quarter of these links are watched, and a twelfth would be with 36 nodes. The second run of the new build had other threads for links, as below.

| A second | Idle, before | Idle, after | The peak, before | The peak, after |
|---|---|---|---|---|
| Packets on a link | 50; 50 | 3; 3 | 50 | 13 |
| On a watched link | 50; 50 | 27; 27 | 50 | 34 |
| Nodes' threads for links: ms of CPU | 286; 314 | 71 | 294 | 126 † |
| Their wake-ups | 3,282; 3,254 | 604 | 3,057 | 1,070 † |
| Fronts: ms of CPU | 504; 563 | 222; 220 | 534 | 277 |
| Their wake-ups | 7,617; 7,739 | 2,606; 2,557 | 7,434 | 2,921 |
| Hubs: ms of CPU | 631; 692 | 569; 584 | 839 | 808 |
| Their wake-ups | 4,900; 4,810 | 3,736; 3,818 | 5,283 | 4,500 |
| Send to shown: p50 and p99, ms | | | 2.7; 4.0 | 3.0; 4.3 |

† Twice that of the six nodes with a runtime for each thread.

With 36 nodes, that calculates to 5 packets on an idle link in place of 50, and 15 at the peak. No message is held. We take the 0.3 ms for threads that have slept longer, and did not prove that. At 400 sends a second the medians were the same.

**Each change by itself.** Holding pings takes a link from 50 packets to 27, and fewer beats from 27 to 3. Their CPU was not measured apart. For the runtimes, six nodes of one cluster had two threads in one runtime, and six had two runtimes:

| Those six nodes' threads for links, a second | One runtime | Two |
|---|---|---|
| Idle: ms; wake-ups | 49; 557 | 35; 315 |
| The peak | 83; 912 | 63; 535 |

**Faults cost what they did.** These are single runs at 400 sends a second, with no violation. Each fault lasted 4 s.

| p99 and slowest delivery of the phase, ms | Before | After |
|---|---|---|
| A front freezes | 270; 568 | 276; 561 |
| A node freezes | 23; 291 | 16; 330 |
| A front is killed | 51; 120 | 40; 129 |

## What it costs

- **One cut link is found later.** If only one front and one node can't hear each other, and none of the link's devices speaks, the front finds out after up to 1.6 s, where it took 0.6. Pushes on that link wait meanwhile.
- **Two nodes can move a front's devices,** where it took most of them. They must be two of its three watchers, in different zones. With two zones, losing the one that has two of them leaves the front to the slower rule, which takes up to 1.6 s.
- Devices of 0.5.0, and those that connect straight to a node, ping as before.

## An idle device's memory

We played one population on three nodes and five fronts twice, with 7,400 and with 29,400 devices online, each with its standby. The difference in anonymous memory, for each device, was **11.4 KiB on the nodes and 4.2 on the fronts**.
With [3.9 KB for each of its two sockets](edge.md#where-an-idle-devices-bytes-go), that is **23 KiB**, and the goal is 24. It is one pair of runs. The nodes' share includes what their caches took on for those accounts.

## What stands in the way

- **Heartbeats between nodes are now most of an idle cluster's cost.** Here they are 4,200 of 5,100 packets, and the hubs take eight times what the links' threads do. They grow with the square of the lanes.
  So the full size calculates to about 390,000 packets, which misses our aim of a fifth. Lanes that share no shard could beat less often, as fronts now do. That would change how a failed node is found, and was not tried.
- **A ping still wakes its front,** which can't know that it is unhurried before it has read it. That is 1,500 of the fronts' 2,600 wake-ups.
- **A push still has a packet, an acknowledgement and two wake-ups of its own.** At the peak's share, each further packet to a front cost about 110 µs on the node's thread for links, and as much at the front, on a machine that was mostly asleep.
  A worker that wrote to the link itself would save one wake-up, but would share the link's state with all other workers.
- Each front asks a node for the list of nodes once a second, with a whole handshake. That is about 1.3 ms at the front.
