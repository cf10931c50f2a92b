# Brakes on false alarms

## The problem

[At the full size](../measurements/where-the-time-goes.md), on noisy machines, the cluster's own reactions kept it down with no fault at all. Each reaction was right for one failure, and made more traffic, which looked like the next.

| What happened | The rule now |
|---|---|
| Four to six of 24 nodes were always demoted, another every 10 s, and each lost about 200,000 connections at once. | Leaders move as before. A crowd waits half a second for each thousand connections, and stays if the node is recovering by then. |
| Nodes called 257 of 320 fronts lost within 6 s, and all their devices dialled. | No front is called lost for silence while over two fifths are silent. A front treats its nodes the same way. A closed link always counts. |
| Half a second was the limit on every link, however late it had just been. | The limit is twice a link's longest recent silence, up to 4 s. That memory halves in 7 s. |
| Each beat carried the whole list of lost fronts, 1 GB a second in all. | An empty line repeats the last beat. |
| 7,680 links each beat ten times a second, for 0.4 to 0.5 of a core on each idle node. | A link that has carried other bytes leaves out nine beats in ten. An idle link still beats, so that figure stands. |

Each rule has a test of its own logic. The gain of none has been measured by itself.

## Choices

**Two fifths** lets a lost zone through, even one with more than its share of fronts. A tenth was proposed, and would have left a zone's devices to their pings. So up to two fifths can still be moved by mistake, once, before their links' limits rise.

**A crowd still leaves a late node at once after a time of calm,** since waiting would cost all its devices that delay for seconds. Calm means that no other demotion has begun for five times the wait: 30 s with 12,800 connections, and 8 minutes with 200,000.
The price is that a second late node soon after the first keeps its devices for that wait. Our first rule asked only that no other node be demoted just then, which noise would often have met.

Nodes judge by their own number of connections, so they need no new message, but may act some seconds apart.

## A stopping front

At `687a86e5`, restarting six one-core fronts in turn under 20,000 devices left the fronts full, and nothing had caught up 300 s later. On twelve shared cores, the same code recovered, with a p99 of 2.4 s.

Each node sent its share of a stopping front's devices away at 500 a second, which was meant as the rate for the whole front. So six nodes emptied it in about a second, and 24 would have been four times as quick.
The front now says how many tunnels it has in all. With that and the rules above, one run of the same restart had a p99 of 15 ms, and took about a minute.
That removes this trigger. Fronts that are already full recover by other means: devices dial less, and the newest callers are served first.
