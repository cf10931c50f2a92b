# Moving devices off a node that stops, and home again

## The problem

A rolling restart was worse than a crash. With 20,000 devices on six nodes of one core, the p99 of the worst 10 s was 3.8 s, against 6 ms in calm. SIGTERM sent every device away in the same moment. They were invited home only 15 to 75 s
after the node's return, and `cluster wait` did not wait for that, so the last node held 3.7 times the first one's accounts.

The figures below are the simulator's (`cluster::moves`), with 1,200 devices on six nodes of a tenth of a core. They are the longest that any message took, which was 15 ms in calm.

| Design | Longest | A node is empty after | Nine tenths are back after |
|---|---|---|---|
| All at once, and home over a minute | 105 ms at the first node, and 490 at the second | 0.3 s | 50 to 66 s, and at the third node not within 90 |
| Paced both ways | 60 ms | 4 s | 3 to 4 s |
| The same, with standbys that take over | 40 to 55 ms | | |

The second row had three gateways on each node, and the third has one, so they are not strictly alike.

## Leaving

We first meant to add a notice that gave each device a time of its own. But the old `GoAway` already has a device keep its link until another is ready, so the node only has to spread those. Devices of 0.5.0 then move gently too.

A window of open moves would adapt to the other nodes, but a stop needs a bound that an operator can put in a supervisor. So it is a millisecond for each connection, and at most 20 s, which fits the usual 30.
The work falls on all the other nodes, and so needs no feedback.

## Coming home

Here all the work falls on one node. Each sender has a share of that node's rate, and keeps few invitations open. A device hangs up only once its home has taken it, so a slow home slows the senders with no new message between nodes.

Three things went wrong.

- **Some devices were never invited.** A node invited only those whom it had told of another home, and one that moved just before the leadership did had been told of the right one. Any device whose home does not lead now counts as untold.
- **Equal shares were too slow.** A node that has just restarted holds few standbys, so two of five senders had nearly all of the next node's devices, and needed 10 s in place of 4. A sender now compares its guests with its own devices, which needs no message either.
- **The returning node was demoted for taking its devices.** It alone had late round trips, and it was under the 70% at which a node counts as busy. After two seconds its peers took its shards, and the crowd left again for 30 s or more.
  Invitations now leave every 10 ms in place of every 100, and a node whose connections are growing fast says so, which excuses its round trips. We made both changes together, and don't know whether one would have done.

Holding invitations back while a node has a line for catching up changed nothing that we could measure, and could starve them on a busy node, so it went again.

## A node that freezes

With 6,400 devices on each node, a freeze cost 4.7 s. We suspected that the limit on silence had grown under load, but every peer gave the node up after 300 ms, and told its standbys at once. The rest was the line for catching up.
So we left detection alone. In the simulator, with 400 devices on each node, the longest stall was 420 to 645 ms before standbys took over, and is 285 ms with that. One run on real processes at `2c95c4c4`, which has takeover and none of the above, gave a p99 of 221 ms.
A warning at half the limit could gain 150 ms more, but a false one would move a whole node's devices.

## What is left

The rolling restart has not been timed on real processes, so the rate of 500 devices a second rests on the simulator's prices. A device that goes home dials a new standby, although the link that it leaves could have become that.
