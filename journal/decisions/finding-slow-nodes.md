# Finding slow nodes: what the thresholds missed

[Demotion](slow-nodes.md) was tuned in the simulator, and then on 24 processes on one machine. Sweeps of each fault's size, and the first runs on
separate machines, found five more ways for a slow node to keep its work, and one way for verdicts to flap. For those runs each node logged every window's round trips, so that other
thresholds could be replayed afterwards. Times are in milliseconds.

## A bad link blamed its peers
At 10% loss in the simulator, devices moved *onto* the slow node. A peer that stops hearing a node says so, and the node then counts that peer
as silent too. It reported such peers to the devices that used it as their standby. Now a node names only peers that it doesn't hear, and none while it is
demoted (`4ab61fd`). On one seed, that took the p99 from 106 to 20, and the slowest message behind 100 kbit/s from 2,195 to 1,057.

Two earlier attempts had aimed at a quicker verdict: a rule for a few long stalls (`7da3795`), and a node's own count of its late links (`31553e9`, removed). Neither helped.

## Two kinds of device had no standby
Behind a narrow link, the slowest message on real processes took 5 to 6 s. We suspected the gateway's limit of 5 s on an answer, which was wrong. The lab's
report showed that each such sender had only just connected. One that was signing in waited 2 s to doubt its node, and now waits about half a second (`0a2347b`).
One that was waiting for approval had no standby at all, and now has (`0cc486f`). The lab's own bad link made that worse, since answers to pings don't pass through it.

## Most links were hardly timed
Stamps rode only on replication's frames. Most pairs of nodes share no shard, so they timed each other by heartbeats, five to a window, and most peers missed a short stall.
On one quiet machine with 24 nodes and 4,160 sends a second, where calm was 12, one run each:

| A stall counts from | Frozen 15 in 50: verdict after, p99 | 25 in 100 | 60 in 700 |
|---|---|---|---|
| Twice the usual shortest trip, four times its spread, and 15 more | None in 9 s, 25 | 5.4 s, 22 | 5.9 s, 30 |
| Twice the usual longest trip, and 10 more | 7.4 s, 21 | 2.6 s, 13 | 5.1 s, 22 |

Replaying those windows with a margin of 5 hardly helped the shortest stall, so the threshold was not the main trouble. A stamp now also rides with a gateway's
packet, at most every 10 ms on each link, and the margin is 8 (`669f6f8`). On separate machines, freezes of 15 in 47 were then found in 2 s. Two stalls of 80 within 3 s
also make a suspect, where it took three.

## Loss stalls one link at a time
On real TCP, most lost packets are resent within a few milliseconds, and don't show. At 5% loss each link had one stall of about 210 every few seconds, so it was 11 s before
half of the peers suspected the node at once. At 3% they never did. The p99 was 86 and 52, against about 22 between faults.

One stall is weak evidence, because any node pauses now and then. But a pause stalls all of a node's links together. So each node now reports its usual link's
longest trip, and a single stall that neither end's report explains makes a suspect for 6 s (`553c82c`). Once half of a node's links have had one, it is demoted. The first
two versions demoted nodes in the test of 30 healthy minutes: a node's round trips don't always show its own pause, so the report includes that too.

## A starved node passed as busy
A node whose core never rests is spared, since its work would slow the next node too. On separate machines that excuse hid two real faults.

- One virtual machine's host starved it for about 10 s every minute or so. Its round trips took 80, and everyone's p99 was 100 to 500. Nobody had planned that fault.
- At 3,100 connects a second, a node that was frozen for 200 in every 250 never caught up. It was never demoted, and the p99 was 4,280.

Both were always working, and neither had more work than its peers. A node is now busy only if its core thread gets a processor for 70% of the time (`c134594`).
No run on one machine had shown this, probably because at those loads a stuttering node still rested between freezes.

In the final runs, 3% and 5% loss were found in 6.5 and 1.8 s, and gave a p99 of 21 and 20 against a calm 19. The stuttering node was found in under 2 s.

## Suspects took turns
The limit on demotions was applied afresh at each count, and only the demoted were held. With more suspects than places, those left out came and went, and any lull
made a demoted node give way. A cluster of 36 nodes that was short of CPU [swapped verdicts about once a second](../measurements/two-million.md), and our own final run did so in bursts.
The lower thresholds probably made that far more likely. Now every node that most suspect is held, and it counts as recovering only after half of its time (`629d3ea`).
With nine simulated nodes that turn slow in turn, two minutes have 12 demotions where they had 78. On real processes, it had sound nodes demoted long after their trouble, and was [replaced](moving-leaders-gently.md).

## The sweep on separate machines
One run of `669f6f8`, before the changes for loss and for starved nodes, on [the machines of the final runs](../measurements/earlier-figures.md#what-it-costs-people). There were 10,400 sends and 300 connects
a second, and each fault lasted 12 s and hit another node, so up to four were out at once. The p99 between faults was about 22. A star marks a fault during which that
one virtual machine was starved; the figure in brackets is then the usual second's p99 outside that spell.

| Fault | Verdict after | p99 from 2 s on | Slowest message |
|---|---|---|---|
| Disk held to 400 operations a second; to 20 | Already out; 1.1 s | 25; 26 | 332; 287 |
| Delay 4; 8; 150 | None; 2.2 s; 0.8 s | 26; 24; 103* (26) | 185; 274; 1,793* |
| Loss 1%; 3%; 5%; 10% | None; none; 10.7 s; 1.9 s | 28; 52; 86; 27 | 386; 1,278; 1,604; 872 |
| 25 Mbit/s; 10; 3 | 1.0 s; 0.7 s; 4.2 s | 183* (24); 107* (23); 27 | 1,966*; 1,313*; 1,540 |
| Frozen 15 in 47; 40 in 530; 250 in 2,000; 200 in 250 | 2.0 s; 4.5 s; 2.9 s; 6.7 s | 51* (20); 27; 29; 371* (29) | 458*; 268; 499; 2,778* |
| Not heard by its peers | | 24 | 671 |

Behind 3 Mbit/s the verdict is late because no echo gets through. That costs little, since the node is silent by then and has been left for that.

The simulator's sweep on `c134594` has 32 faults: disks up to 30 s, delays of 4 to 1,000, loss of 1 to 10%, links down to 100 kbit/s, and eight kinds of freeze.
All are within twice its calm p99 of 13. The worst are short freezes, at 24, and the slowest message takes 1,439.

## The misses that remain
[The manual](../measurements/earlier-figures.md#what-it-costs-people) has the figures. A zone's are [explained apart](losing-a-zone.md#on-separate-machines).

- **The slowest message behind 25 Mbit/s, 3.0 s.** It was saved in 5 ms, and its reader waited. The verdict took 0.9 s, and the node's queue was seconds deep by then. We did not trace that reader.
  The attempts are the two above for devices with no standby. An earlier run of the same fault gave 1.1 s at its onset.
- **One stutter of three at 3,100 connects, with a p99 of 125 and 6.9 s.** The verdict took 1.6 s, but all four places were taken, and two further nodes took turns in one of them. The slowest messages all
  ended about 7 s in, and we did not trace why. The attempts were the test for busy, which took this fault from 4,280, and the end of taking turns.
- **Needless demotions when CPU is short.** Those nodes did answer 20 to 130 ms late, several times their peers, so the verdict was true but of no use. The attempts were the guards for overload and busy nodes, and
  the end of taking turns, which bounds the harm. Thresholds that rise with the cluster's load were not tried.
- **A rolling restart.** A node that has just started answers 50 to 100 ms late for about 2 s, while it catches up, and it takes devices at once and shards after a second. With one restart every 2 s there is always such a node.
  Two cures were tried on nine nodes at three eighths of the peak, with 1,160 connects a second and a restart every 3 s. Each had three turns in one run, whose calm p99 was 29. Neither helped, and neither was committed.

| | p99 of the worst 10 s |
|---|---|
| As it is | 124, 121, 207 |
| Shards return after 5 s | 121, 179, 227 |
| The same, and the node sends devices away for its first 3 s | 168, 150, 256 |

So the late start is not the whole cause. Each restart also moves all of a node's devices, and that run's verdicts flapped.

## Guards
Each of 29 guards of demotion and shunning was removed in turn. At first no test noticed seven of them: fading the others' peaks, joining a verdict, extending it,
keeping it through a silence, deposing only with a quick majority, leaving devices on a slow disk, and a demoted node blaming no other. Each has a test now, which fails without it.
