# A hub and cores

One thread did 47% of a node's work, and every call passed between it and a thread for sockets twice. [The split of the node's state](splitting-the-node.md)
ended with a design for cores, and a list of what stood in its way. This is what was built, and where it differs.

## The shape

| Option | Why it was or was not built |
|---|---|
| Each core is a gateway of its own, as peers see it | Order would hold trivially. But each would follow every shard and ask for its own rounds, and a message for several cores would cross a link several times. |
| A mesh, in which any core writes to any other | It was the first design. Presence, markers and fences each need a rule of their own, and buffers need numbers. |
| **A star: cores talk only to a hub, by one queue each way** | **Built.** A tree of ordered queues delivers causes before effects, so the three rules of a link's order hold with no further work. |

Only the star was built. The hub has the links, and does once for the node what peers must see once: presence, following, summaries and rounds. No message between nodes changed.

- **A core encodes its own messages,** and the hub appends the bytes to the link. Bytes that were meant for an earlier link are dropped.
- **The view is a snapshot.** The hub publishes it before it posts mail, and a core reads it after taking mail. Otherwise a removal could wait for a backup's marker that had already passed.
- **A core runs the agreed time on by its own clocks.** After a step or a freeze it dates nothing until the hub has seen that too. It takes no call if the hub has been still for 200 ms, so no pong hides a stuck hub.
- **A connection moves to its account's core at sign-in.** Rates, quotas and the limit on a key's connections then need no sharing. The calls behind the sign-in move with it, or a guest's rate would refuse them.
- **Bounds on load are not divided.** With an eighth of the window, one bot's burst would be refused by an idle node. Each core adds its load to a common sum once a turn, and judges by that.
  Returning devices' places are divided, and a core borrows those that others leave free. Our first version gave each core a whole set, which a story about a long line caught.
- **A core has no timer.** The hub mails it each sweep. So idle cores cost next to nothing, and the count of sweeps shows the hub a core that is stuck.

## Threads are not cores

The first design pinned a thread to each core. That would have made light load dearer, since a hand-over to a sleeping thread costs 20 to 36 µs. A core is a value instead, with its
sockets in a poll of its own, and a thread waits for that poll within its own. So moving a core costs two system calls, however many sockets it has.

The hub's thread runs every core within the hub's turn, until it works for 80% of 50 ms ([now twice in a row](../measurements/a-flat-profile.md)). Then the cores go to one other thread, and that number doubles whenever one of those is as busy.
It halves once the rest would have been under 60% for half a second. Waiting for a processor counts as work, so a starved hub sheds its devices to threads of lower priority.

The simulator runs the same values. With `Setup::threads`, each core runs before, within or after the hub's turn in a seeded order, and any of them stalls for up to 40 ms.

## What went wrong

- A connection that moved to a core which had never had a list of nodes to shun was sent an empty frame. A seed of `upgrades` found it.
- A node with 128 MiB got four cores, and a flood of unread frames took it to 119–148 MiB. With one core it takes 75–103. We blame a heap for each thread, but did not prove it. There is now one core for each 128 MiB.
- The hub posted its mail within its turn, before the runtime had checked whether a restore had replaced the cluster during a freeze. A core on another thread could then have confirmed a send from before the freeze.
  A model review found it by reading. Mail is now posted as the turn's outputs are taken.
- The new order of frames exposed [a device's bug](../bugs/bug-new-new-key-sealed-to-a-stale-epoch.md), and [four stories](../bugs/replaced-tests.md#after-a-node-got-cores) that had passed by luck.

## What one thread saves

We expected about 22%, which pinning a node to one CPU had saved. Three nodes played the mix at 1,300 sends a second, before and after, side by side on a shared machine, once.
The later build also reads short backlogs from memory, which is all of the row `read`, and it was being profiled.

| For each send | Before: µs; wake-ups | `a168b2ba` |
|---|---|---|
| The old core and the sockets' threads, or the hub | 1,426; 15.9 | 1,309; 6.2 |
| `read` | 108; 2.0 | 11; 0.2 |
| `log` | 211; 6.4 | 294; 6.5 |
| `front` | 183; 1.1 | 254; 2.0 |
| All, by the lab | 2,024 | 1,878 |
| p50; p99, ms | 1.9; 8.9 | 1.9; 8.7 |

So light load is no dearer, and at best a little cheaper. The hub still woke 2,600 times a second, for packets and for the log, and 40% of its time was the kernel's.
No function of ours had 1% of the samples. The roofline for a send that shares nothing is 670 µs, and 85 for one that shares all.

## A beat for sparse work

The [beat](keeping-a-beat.md) began at 1,000 sends a second on a node, and the peak on 24 nodes has 433. Six nodes played that load with 4,000 accounts, nearly all light, on an idle 32-core Zen 3 VM.
The round was switched every 4 s within one run, three times each.

| Round | µs a send | p50, ms | p99, ms |
|---|---|---|---|
| None | 2,172, 2,196, 2,161 | 2.7 | 7–9 |
| None, with the handshakes' beat from 20 a second (as in all rows below) | 2,651, 2,294, 2,140 | 2.6–3.2 | 6–16 |
| 0.6 ms | 2,070, 1,924, 1,598 | 5.1–6.0 | 12–22 |
| **1 ms** | **1,592, 1,749, 1,503** | **7.1** | **15–18** |
| 1.5 ms | 1,429, 1,654, 1,430 | 9.0 | 17–22 |
| 2.5 ms | 1,358, 1,318, 1,286 | 12.9 | 24–26 |

A round of 1 ms saves 27% and doubles the p99, which stays within the peak's goal of 25 ms. Longer ones save little more. It applies in full from 400 sends a second, and only while the node
works for 40% of a thread's time, so that one bot on an idle node is not slowed. The earlier beat for handshakes gained nothing, and was dropped. No row comes near a third of the CPU.

## Two cores against eight

On one machine, the generator can't fill [three nodes of eight cores](spreading-the-shards.md). So these runs have one node, which replicates nothing and has no links. That flatters the hub.
They are `lanternpost-lab run --nodes 1 --cores-each N --real-share 0.01`, with the people of `workloads/mix.toml` and 6 s at each rate, on the same VM, once each. They have the spreading of shards, and not the beat above.

| Cores | Offered | Saved | p50; p99, ms | µs a send | Cores used by: gateways; shards; handshakes; hub |
|---|---|---|---|---|---|
| 2 | 3,000 | 3,006 | 7; 83 | 556 | 0.85; 0; 0.21; 0.46 |
| 2 | **4,000** | 3,941 | 25; 96 | 494 | 1.00; 0; 0.26; 0.54 |
| 2 | 5,000 | 4,952 | 122; 562 | 401 | 0.99; 0; 0.29; 0.57 |
| 2 | 6,000 | 4,080 | 487; 21,404 | 485 | 0.82; 0; 0.33; 0.50 |
| 8 | **10,000** | 9,977 | 11; 121 | 709 | 3.59; 1.80; 0.73; 0.23 |
| 8 | 13,000 | 12,810 | 43; 206 | 583 | 3.70; 1.87; 0.92; 0.17 |
| 8 | 16,000 | 6,682 | 3,463; 36,782 | 864 | 2.40; 0.70; 0.93; 0.47 |

That is 2.5 to 3.2 times, by where the line is drawn, against a goal of 3.4. Neither run had a violation. The second went on to 25,000, and is void as a whole, with a lag of 11 ms.
No single thread is the limit any more, since the node used over seven of its eight cores. What is missing is efficiency: a send costs a fifth more there, probably because the same batches are cut into more parts.

Past their limits both nodes saved less than before, with rates still rising, and the larger left over two cores idle. We did not find out whether the node or the generator is to blame.

We repeated both at `d4aaf01c`, once each, at a high priority on a crowded Zen 5 machine. Both runs were valid, and had no violation.

| Cores | Offered | Saved | p50; p99, ms | µs a send |
|---|---|---|---|---|
| 2 | 3,000 | 2,991 | 7; 22 | 521 |
| 2 | 4,000 | 3,952 | 27; 202 | 470 |
| 2 | 5,000 | **4,340** | 393; 12,794 | 452 |
| 2 | 6,000 | 3,911 | 1,432; 17,002 | 507 |
| 2 | 7,000 | 3,009 | 5,562; 13,461 | 657 |
| 8 | 8,000 | 7,942 | 15; 59 | 546 |
| 8 | 12,000 | **11,357** | 51; 1,144 | 539 |
| 8 | 15,000 | 8,821 | 1,579; 15,122 | 581 |
| 8 | 18,000 | 9,050 | 4,245; 10,714 | 634 |

The most saved is 2.6 times. The generator kept up this time, so the fall past the limit is probably the node's: it lost 20 to 30%, with connects rising as fast as the sends.
