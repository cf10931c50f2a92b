# Why throughput fell past capacity

## The problem
Near capacity, nodes with one core each had a p50 of 27 ms and a p99 of 200 to 400. While we looked for that tail, one trial fell to half of its capacity, and stayed there when the load was lowered.

All figures here are single runs of test builds: three nodes with a core each, and a third of the people of `workloads/mix.toml`. They ran at a raised priority on a busy machine, most with their data in memory.
Capacity was about 4,700 sends a second. Switches chose the designs within a run, and were not committed. No run had a violation.

## The tail is the handshakes
| At 4,500 a second, 5 s each, in this order | p99, ms | Without senders that had just connected |
|---|---|---|
| All reads in one queue | 754 | 134 |
| Live reads first | 868 | 100 |
| That, and the hub's rounds last 6 ms | 794 | 131 |
| Live reads first, and handshakes at a niceness of 3 in place of 8 | 70 | 59 |

On a full core, handshakes get 10 to 12%, and the mix needs 14%. Three later repeats in the same run had a little CPU to spare, and showed no difference.

**We left the niceness at 8.** Starved handshakes also shed load, more cheaply than anything else, since a device that has not connected costs nothing. One that has connected
is sent pushes, catches up, pings and retries. With a niceness of 6, we saw no clear gain near capacity, and still the fall below.

## The fall is mostly demotions
Each row was offered 8,000 or 9,000 sends a second. The range is over its phases of 8 to 18 s.

| Handshakes' niceness | Rules | Saved a second | Demotions |
|---|---|---|---|
| 8 | As before | 6,700–8,400 | Not counted |
| 4 | As before | 2,300–3,700 | Not counted |
| 4 | In turn, once it had fallen: later refusals, a larger window, fewer sign-ins and turns | 1,100–2,700 | About two a second; one node won 840 elections in a minute |
| 4; 6 | A full machine whose hub never rests is busy, and a delay must last 750 ms to displace a demotion | 3,000–5,900; 1,700–4,700 | 3; 34 |
| 6; 4 | The same, by the work of the hub and the cores together | 2,600–5,900; 2,900–3,600 | 18; over 8 |
| 4 | By the busiest of those threads, and no further demotion while a third of the nodes are busy (kept) | 4,000–5,800 | 3, of which two in the setup |

A node counted as busy only if its hub had a processor for 70% of the time. On one core, its own other threads left the hub 27%, so it looked starved, and was demoted.
Its devices swamped the next node, which then looked slow beside the idle one, and took its place.

Calling a full machine busy was not enough. A node that has just been let back is not busy yet when the crowd arrives, and a delay is proved in 20 ms.
So the rule that was kept asks whether the cluster has room for a demotion at all. Its price is that a node which is really slow stays in service while a third of the nodes are busy.

## Wrong guesses
- We expected longer rounds to free time for the other threads. They changed nothing that we could see.
- We blamed the tail on the queue of reads, since its length matched the 500 ms of a turn. The readers were nearly idle.
- We blamed the fall on refusals, which were twice as many as the saves. Only the count of elections gave it away.

## What is left
- In the last row, one sound node of three was demoted for most of the run. A burst can get a node demoted before a third count as busy, and it then waits out its 30 s.
  Letting it back at once was not tried, since a link that is really slow can look well for a moment.
- Nodes that other programs starve are not busy, so on a crowded machine they can still be demoted in turn.
- With several cores, handshakes are not starved, and shed nothing. Pacing them while messages are refused is the next thing to try. It must not keep out a device that comes to remove another.
- Past capacity, over one message in a hundred waited until the load ended, in every row.
