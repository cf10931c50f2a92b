# The slowest message after a node fails

## The problem
The changes that ended the collapse under overload made the longest stall worse: from 156-170 ms to as much as 381 on a kill
(goal 250), and from 421-439 ms to 730 on a freeze (goal 700). Only a few messages in 8,000 were that slow. The first suspects were
the adaptive failure detector and the socket threads' lower priority.

It was neither. The simulator has no threads and charges nothing for CPU, yet with 8,000 devices it gave 223 ms on a kill and
714 ms on a freeze, with 509 and 2,345 refusals for overload. A failed node's 2,700 devices sign in elsewhere and ask what moved,
all in the same few milliseconds. "What moved" was refused once 1,024 calls were open, and a refusal pauses the whole device
for 125-250 ms, and twice that the second time. The crowd itself needs a few tens of milliseconds.

## Three changes
**Arrivals take turns.** There were two ways to stop refusing the crowd.

| | |
|---|---|
| Raise the floor of the gateway's room from 2,048 to 20,000 | It restores the old figures, which proves the cause. But 20,000 open calls are three seconds on one core, which was a link in the collapse. One constant, so never committed. |
| Queue sign-ins and "what moved" in the gateway, and give them a quarter of the room (a sixteenth when it is half full) | Chosen. Messages keep the rest of the room however large the crowd is. A line takes no one new once its wait passes 500 ms (2 s for sign-ins), so real overload is still refused. |

With turns the simulator gives 64 ms and 360 ms, and no refusals.

**A crash reaches peers first.** A kill needs no detection, so why did it take 150 ms? Linux closes a dead process's descriptors
from the highest down. With 5,400 loopback sockets, the newest closed after 2-7 ms and the oldest after 61-67 ms. Peer links are the
oldest that a node has, so elections began only when every device had been told, and the delay grew with the number of devices.
Peer links are now renumbered above the devices'. This rests on the kernel's habit and not on a promise; elsewhere it costs nothing.

**Crossing pre-votes.** Replicas stand in the map's order, 50 ms apart, but they notice a silence up to 50 ms apart too. Then both
pre-votes were granted and the vote split, sometimes twice. Of 400 simulated freezes on five nodes, at least ten took 445 ms or more until
every shard was served, and the worst 745 ms. A replica that is standing now ignores an equal rival that comes later in the map,
for 300 ms at most. The worst of the 400 is 365 ms; the median is 320 ms as before. Three nodes never showed it.

## On real processes
`lanternpost-lab versus kill freeze --only lanternpost --secs 4`: 8,000 devices and 1,000 sends a second, three nodes on 10 cores of an
idle 32-core EPYC VM, built without link-time optimisation. The longest time until a message was shown on every device, in each run:

| | Kill | Freeze |
|---|---|---|
| Before (`d747380`) | 568, 419, 429 ms | 424, 396, 656 ms |
| The same with a floor of 20,000, in alternate runs | 165, 158, 138 ms | 414, 420, 402 ms |
| All three changes (`37783bc`) | 128 (void: the generator lagged), 117, 116 ms | 398, 412, 421 ms |
| The same with peer links not renumbered, in alternate runs | 141, 129, 121 ms | |

The last two rows are from another machine of the same kind, and include other work on overload, such as cheaper handshakes. With the freeze
replaced by a cut from all nodes and devices, `37783bc` gives 413, 408 and 414 ms. No run had a violation. In three flat-out runs
(45,000-47,000 messages a second, without renumbering) no node called a peer silent, so none had cause to stand.

Renumbering gains less than the 60 ms that the experiment suggested. The longest time until saved falls from 105-113 ms to 95-103,
and until shown the ranges overlap. The likely reason, not measured, is that signing the crowd in takes about as long as the elections were late.
It stays because the delay that it removes grows with a node's connections.

## What is left
Pages don't take turns, so enough of them can still be refused after a failure. In the simulator, with 3,600 devices, 3,000 sends a second
and a room of 1,024, none was. The collapse runs on one-core nodes were not repeated for these changes alone.
