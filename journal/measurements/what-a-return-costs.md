# What a return costs

## The problem

Connects alone took 1.87 of the quarter peak's four cores, [as much as in 0.3.0](what-each-release-cost.md). The goal was 1,000 returning devices made current for each core-second.
**It is missed: the figure is about 400.** None of the designs below saved more than about 4% of the mix, and none was kept.

## The profile

This is one profile of six nodes under the quarter peak, on a busy machine, so only its shares mean anything. That machine has no counters of instructions.
The third column spreads them over 4.3 cores and 775 returns a second. The floors are estimates, summed from timings of signatures, handshakes and system calls at `ed98e36`.

| Part | Share of the nodes' CPU | µs a return | Floor, µs |
|---|---|---|---|
| Two handshakes, of which one is the standby's | 17% | 950 | 145, for one |
| Of that, the key exchange; the signature | 3.1%; 0.6% | 170; 35 | |
| Closing two sockets | 2.2% | 120 | 35, for all calls on one |
| Checking the sign-in, and looking up the role | 1.3% | 70 | 35 |
| Finding heads and backlogs at the shards | 4.2% | 230 | 60 |
| Contacts' facts, which the lab's new devices lack | About 5% | 280 | |
| ReadIndex batches and summaries | About 2% | 110 | |
| All of these | 32% | 1,760 | 275 |

Returns add 1.95 cores to the mix, or 2,500 µs each. The profile can't tell the other 740 from the sends' routing, packets and wake-ups.
A handshake's threads were scheduled eight times for each connect at a seventh of the rates. On nodes that were starved of CPU, and so worked in batches, they took about a third as long for each connect that was offered, though some of those were given up.
So we blame wake-ups and cold caches for much of the gap, but did not prove it.

## The method

The trials are `trial.py` in `14127248` (the inbox) and `de105d08` (the rest). Four clusters of six nodes run side by side on an otherwise idle AMD EPYC virtual machine without AVX-512.
Each shares eight vCPUs with its generator, has its data on a RAM disk, and moves to other vCPUs in each of three runs. Those were nearly full, so **the delays are far above a calm cluster's**.
The people are those of `workloads/mix.toml`, cut to 4,000 accounts, with `--real-share 0.01`. After 14 s of warm-up come three phases.

| Phase | Sends a second | Connects a second | Seconds |
|---|---|---|---|
| The mix | 2,600 | 775 | 16 |
| Sends alone | 2,600 | 0 | 6 |
| Returns alone, to the backlogs of those phases | 1 | 775 | 8 |

Figures are the nodes' cores unless marked. Runs in brackets are void, since their generator lagged. No run had a violation.

## The inbox against its parent

[The inbox](../decisions/cheap-returns.md) is `f760dae8`, and its parent is `efd552f2`. With *small* caches, a node has 1 MiB each for inboxes, rows and recent history, in place of 128, and 8 MiB for blocks.
Its summary shrinks likewise, and it flushes eight times as often. By our estimate, the devices that are away lack four times that much history on each leader, and ten times that in inboxes.

| Caches | Build | The mix | Sends alone | Returns alone | Shards asked a second, in the mix | Most memory, MiB |
|---|---|---|---|---|---|---|
| Small | Parent | (4.98), 5.10, 5.20 | (3.61), 3.34, 3.22 | (4.87), 4.85, 4.67 | (10,895), 10,607, 10,573 | (598), 564, 548 |
| Small | Inbox | (5.04), 5.16, 5.18 | (3.73), 3.24, 3.05 | (4.82), 4.81, 4.69 | (10,956), 9,238, 9,249 | (556), 531, 537 |
| Full | Parent | 4.21, 4.45, 4.46 | 3.20, 3.17, 3.04 | 3.29, 3.27, 3.16 | 8,670, 8,613, 8,739 | 600, 594, 606 |
| Full | Inbox | 4.21, 4.46, 4.46 | 3.44, 3.41, 3.24 | 2.92, 3.18, 3.02 | 2,971, 3,638, 3,368 | 747, 690, 678 |

Where everything fits, the inbox spares 58 to 66% of the questions. Returns alone then cost 3 to 11% less, sends alone cost 7% more, and **the mix costs the same**, for 70 to 150 MiB more.
Where little fits, it spares 13% of the questions, and again no CPU in the mix. The median catch-up fell by at most 10 ms in valid runs of the mix. So the inbox stays out.

Small caches cost either design 0.7 cores, and the reading threads went from 0.02 cores to 1.05. For a large population, cheaper reads of the tree are worth more than fewer questions.

## Cheaper connections

| Design | The mix | Handshakes' threads in it | Times those were scheduled a second, with returns alone | Returns alone |
|---|---|---|---|---|
| **Unchanged** | 4.31, 4.26, (4.51) | 0.50, 0.52, (0.53) | 3,567, 3,593, (3,198) | 3.45, 3.21, (2.89) |
| Accept a socket once it has data (`TCP_DEFER_ACCEPT`) | 4.34, 4.33, 4.30 | 0.49, 0.53, 0.53 | 3,574, 3,658, 3,633 | 3.41, 3.23, 3.15 |
| Dial a standby only after 15 to 30 s | 4.13, 4.17, 4.19 | 0.34, 0.35, 0.35 | 3,288, 3,320, 3,360 | 3.11, 3.21, 2.98 |
| One thread for handshakes in place of two, and no pause between the hub's rounds | 4.57, 4.64, 4.74 | 0.41, 0.45, 0.42 | 1,680, 1,731, 1,745 | 3.52, 3.29, 3.06 |

Unchanged, sends alone took 2.34, 2.32 and (2.17) cores. So returns add 1.97 and 1.94, which is 393 and 399 for each core-second. Alone, with all idle costs counted against them, they reach 225 and 241.

- **A late standby** saves 2 to 4%, although few visits here last long enough to get one. A device without one pings every second, and leaves a frozen node a second later. Real visits last minutes, and would save less.
- **One thread** saves about 0.08 cores, or 2%. It would halve what a node can take in a storm. Adding threads only under load was not built.
- **Longer waits** were tried in a separate run with real devices. Handshakes in rounds of 10 ms took their threads from 0.68 cores to 0.54, and 25 ms between ReadIndex batches saved 0.1.
  A return waits for each of them twice, so we estimate that they would double its 34 ms.
- **Not built:** resuming TLS sessions would spare the signature but not the key exchange. Keeping contacts' facts at a gateway for longer than 500 ms would hide removals from those who ask.

## A crowd's rate

At 900,000 accounts on 24 nodes, 30,700 devices were current after 5 s, with lines of 1,500 at nodes that had CPU to spare. A [turn](../decisions/returns-take-turns.md) waits for the slowest of many nodes, so it can be late at any load.
We modelled one line, with 130 returns a second, room for 2,000, and a further delay of 350 ms on average. The figures are medians of five seeds.

| Places at rest; a quick turn adds | A crowd of 1,500 has left the line, s | Longest queue, ms | That, with room for only 200 a second and a delay of 150 ms |
|---|---|---|---|
| Twice those in use; half a place | 2.06 | 25 | 551 |
| Twice; a whole place | 1.34 | 50 | 569 |
| Eight times; half | 0.87 | 161 | 935 |
| Eight times; a whole | 0.72 | 164 | 1,050 |
| Sixteen times; half | 0.73 | 311 | 1,830 |

More places at rest help most, but hurt a node that is short of CPU. `047766ee` uses both cures, and only while the node has CPU to spare.

## A new device

Its median had gone from 128 to 204 ms. That time includes the approval. In the simulator it is a chain of about 20 round trips with no wait for a timer, so 4 ms more for each would explain it.
One of them, for groups' facts, is new since 0.3.0.

We suspected the pause between the hub's rounds, which is also new. Without it, the median of 21 devices was 222, 220 and 199 ms. With it, five valid runs gave 219 to 270 ms, counting those with deferred accepts.
So it explains a part at most, and **the rest has not been traced**. Sends alone cost 17% more without the pause, so it stays.

## Wrong guesses

- We took the eleven questions to shards for a main cost. Sparing two thirds of them saved at most a ninth with returns alone.
- We expected the standby to be a quarter of a return. Going without it saved 5 to 9%.
- We expected a deferred accept to spare a wake-up for each connection. On loopback the first bytes are probably there before the thread is.
- Two of our own profiles were of clusters that had collapsed, on a machine whose load was over 150.
