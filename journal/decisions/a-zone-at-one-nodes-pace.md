# A lost zone, at one node's pace

## Where the time went

At a fifth of the peak on six nodes, the worst p99 was 248 ms with 0.6.0's rules. We sorted the messages that took over 60 ms by when they fell due, and by how long their senders had been online.

| They were | Messages, of 3,054 in 10 s | The slowest, ms |
|---|---|---|
| Due in the first 200 ms, before the zone was given up and leaders were elected | 25 | 272 |
| Sent later by a device that had just come online, and had dialled its home in that zone | About 110 | 333 |

So detection and elections stay under the hundredth that the p99 allows, and the dials do not.

At the full size, the phase's p50 was three times the healthy one for 80 s, although the cut lasted 20. That looks like load and not like detection. We have no trace of it, so the following is calculated from the paces.

| For each of the 24 nodes that were left | A second |
|---|---|
| What a node took in the storm, with its machine full | 900 |
| Devices that were called in, each with a new standby | Up to 720 |
| Those on the timetable, and those that may have lacked something | 470 |
| Lost standbys that were replaced | 250 |
| Pings of devices with no standby, at first | 6,000 |
| After the cut, devices that were invited to each returning node | Up to 3,000 |

Each of those paces had been set for the loss of one node.

## The changes

| Change | Its gain |
|---|---|
| A waiting command races its first dial after 50 ms and four round trips. | The run above gave 72 ms, and 15 such messages. That build had others' changes too. |
| Calls to resting devices are divided by the number of lost nodes. | Calculated: 720 a second become 60, and the timetable does the rest in about two minutes. |
| Homes that return together share the pace of one. | Calculated: 3,000 a second become about 500. |
| A device that has lost a zone spreads its next standby as a lost one is. | Calculated: those handshakes take two minutes, and a device that goes home first needs none. |
| In a crowd behind fronts, a device with no standby pings as an idle one does. | Calculated: a third as many pings at first, which also wait for the front's round. |
| A front leads a tunnel to another node while it has no link to the one that was asked for. | Not timed |

They cost time in which devices rest or have no standby. Those that may lack something still come within 18 s.

## What did not show a gain

**Half the peak.** `141af62e`, which lacks the race, and the commit after it took turns on an idle machine of 32 vCPUs. To save time we shortened the row's phases, so that the zone was cut 5 s after the dead node's return.

| Worst p99 of 10 s, ms | Without the race | With it |
|---|---|---|
| The death and the return | 221; 49; 39 | 211; 45; 466 |
| The zone | 553; 335; 319 | 639; 250; 577 |

All runs were valid. **Both are worse than 0.6.0's 41 and 246 in the row as it stands,** and the death's p99.9 was 1.4 to 2.0 s in all six.
We did not play 0.6.0 with those phases on that machine, so a regression is not ruled out.

Smaller runs point at the returning node. Devices that dial it in its first moments are all current at about the same time, 0.8 to 2.2 s after its start. That was so in two runs with 0.6.0's rules and three with these.
We did not find what they wait for. A node that turned devices away until it can serve them should end that tail.

At a third of the peak on ten busy cores, the zone cost 657 and 193 ms with these rules. The one run with 0.6.0's had 1,677, and was void.

**22,000 devices behind three fronts,** one run each. The worst p99 of the cut was 2.7 s with 0.6.0's rules and 5.1 s with these, and the slowest thousandth took over 7 s in both. After the cut it was 122 and 34 ms.
The lab's cut leaves the fronts' links beating, and we take it that some devices had no standby yet, so soon after the setup. Nothing tells such a device until its next ping. A run with a longer setup, on three nodes, had no such tail.

## Not built

| Option | Why not |
|---|---|
| Giving a zone up sooner | It is not what sets the p99, and 150 ms is within what noisy machines do. |
| A stop that takes less than 20 s | Its devices would only rest sooner. A restart is over when they have signed in and come home, which that does not hasten. |
| Paces that follow the load of the node that takes the devices | They need a new word between nodes, and a run at the full size to tune. |
