# Losing a zone

## The problem
A zone of eight nodes that went silent stalled messages for up to 15 s, with a p99 of 5.3 s in the worst 10 s. Leaders were back
within a second. The wait was all on the devices:

- The [standby](moving-off-a-silent-node.md) was chosen with no regard to zones, so 8/24 × 7/23 of all devices, a tenth, had both links in the lost one.
- A node that was cut off said so once, after 3 s, and never to a newcomer. Devices that still reached it kept choosing it as their home.

## The design
The node list carries zones, and a device's second dial goes to another zone. One notice, `Shun`, lists the nodes that are silent or slow.
A node that reaches less than half of the cluster lists itself and its fellows. Standbys that watch a listed node hear at once, as do newcomers.
Everyone else hears over 2 s, so that a device whose *standby* was lost has a new one before a second failure.

Three rules keep that from doing harm.

- **A node blames others only while it has heard from half the cluster in the last 150 ms.** Peers time out one by one. A node in the lost zone
  is not yet isolated when its first one does, and would lure sound devices into that zone.
- **A device leaves only for a node that has answered and does not list itself.** Otherwise, with no majority anywhere, devices would hop for
  ever and leave their sends unconfirmed. That is what makes it safe for a node to speak after 0.4 s instead of 3.
- **A report is a preference, never a ban.** It lapses after 30 s, and a reported node is still dialled when no other is left.

Not built: zones in each address of the cluster file, which changes a stored format for the sake of a device's very first dial; and a short wait to
gather the whole zone into one notice, which would slow every single node's failover too.

## Measured
The population of `workloads/lost-zones.toml` at `--scale 0.3` (3,120 sends and 90 connects a second), on 24 nodes on one otherwise idle 32-core EPYC
VM. Each fault lasted 6 s of a 12 s phase, which caps the old figures. One run of `96cc1ae` and three of `4cc764f`, none void or with a violation.

| The zone is | p99 of the phase, before | After | Slowest message, before | After |
|---|---|---|---|---|
| Cut off | 4,101 ms | 227-261 ms | 6,276 ms | 485-1,404 ms |
| Cut off, but reached by devices | 4,888 ms | 282-319 ms | 6,318 ms | 527-644 ms |
| Frozen | 3,211 ms | 48-71 ms | 6,077 ms | 339-350 ms |
| Killed | 25 ms | 20-45 ms | 211 ms | 196-482 ms |
| **Worst 10 s** | **5,087 ms** | **300-345 ms** | | |

The calm p99 was 14 to 18 ms. In one further run, six of the 24 nodes were restarted in turn: the calm p99 was 19.6 ms, and that of the worst 10 s 26 ms.

In the simulator (`crates/sim/tests/cluster/zones.rs`) every message is shown about 350 ms after the loss at most, also when a second node freezes 5 s later.

## On separate machines
[The manual](../measurements/earlier-figures.md#what-it-costs-people) has the final figures. The first run there, on `669f6f8` at 300 connects a second, lost one zone after another, 3 s apart.

| The zone is | p99 of the worst 10 s | Slowest message |
|---|---|---|
| Cut off | 294 ms | 8.1 s |
| Cut off, but reached by devices | 242 ms | 1.2 s |
| Frozen | About 310 ms in its worst second | 1.7 s |
| Without power | 5,062 ms | 14.3 s |

The long waits ended at random times up to 15 s, which is the idle ping of a device with both links in the lost zone. No one was told that a zone was back, so a report stood
for 30 s. With two zones reported, standbys went to their device's own zone, and stayed there. Now all devices hear that a node is back, and replace such a standby (`a6fe61d`). In the final runs no lost zone
held a message for over 4.2 s.

At 3,100 connects a second, two faults of three still miss. In the first seconds a third of all devices sign in again, on 16 nodes that were already busy: an earlier run showed their core threads
working without rest. With sessions of 6 s, many devices also have no standby yet. The zone that lost power had seven of the eight large machines, and its fault came straight after a stutter.

Two cures were tried on nine nodes at three eighths of that load, where a zone of three froze for 8 s. Each had three turns in one run. Neither changed the p99, so neither was committed.

| | p99 of the worst 10 s, ms | Slowest message, s |
|---|---|---|
| As it is | 406, 333, 414 | 2.9, 0.7, 1.6 |
| The standby is dialled within 250 ms of every sign-in | 450, 326, 412 | 3.1, 0.7, 2.0 |
| After a move or a lost standby, the next waits 4 to 8 s, to thin the crowd | 467, 340, 376 | 1.1, 0.7, 0.8 |

## What is not known
- These runs had at most 18,000 devices online. With 97,000, on machines that were short of CPU, [a lost zone cost 40 s](../measurements/two-million.md). At the target, 667,000 would sign in again at once.
- A second failure while a whole zone is out ran only in the simulator.
