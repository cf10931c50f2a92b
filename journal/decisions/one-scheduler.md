# One scheduler, and a connection for bulk

## The problem
Five controls had grown up in a gateway, each from one failed run: a limit on open work, turns for arriving devices, two lines for pages, a budget of
bytes for them, and shedding on the sockets' threads ([overload.md](overload.md), [a-crowd-after-a-failure.md](a-crowd-after-a-failure.md),
[deep-history.md](../measurements/deep-history.md)). They had two sets of queues, two clocks and two rules for sharing the same room. Shedding lived in the server, so the
simulator never refused a message where a real node does. And a megabyte of a copy or of history stood in the same TCP stream as the votes behind it.

## The bulk connection
Only the last of these was built.

| Option | Why not |
|---|---|
| Two queues into one connection, with large frames cut up | The kernel's buffer and each lost packet still hold everything up. |
| A second link with a life of its own | The node would need a second kind of "link down", and twins could hold one link each. |
| **Two connections that open and close together** | Chosen. The node still knows one link. A dial gives both a random number, by which the other end pairs them. |

Reading the code for what relies on order found two things.

- **A bulk frame must not be early.** A backup's marker is lazy, and may wait 20 ms. A page or a part of a copy that passed it would carry state from after the
  cut. So each bulk frame names how many live frames came before it, and waits for them. The node then need only allow for lateness, as it does for any disk job.
- **A late header looks like a rewound machine.** A host ends a peer's incarnation when its count of writes goes backwards. A bulk frame's header is therefore
  only checked, and teaches nothing. With that exception taken out, at least 18 of the replica simulator's tests fail.

An idle bulk connection sends a few bytes every 5 s, or a firewall could drop it unnoticed. The connections still share the wire, the disk and the CPU, so the budget of
bytes had to stay. A lagging follower's entries stay on the live connection, in order with the rest of Raft.

## The scheduler
`node/src/admission` has one queue for each of six classes, one period of 250 ms, and four rules, which its first lines give. The part that runs beside the sockets is
pure too, and the simulator calls it for every call. The simulator charges nothing for CPU, so there only a full window shuts it, and never a late read.

Weighted fair queues by cost were the plan. But a page's cost is not known until it has come, and a message must never queue at all, since refusing it late voids the rest of
its chain. Strict order with a small share for each class does what the weights were for.

It is hardly less code: 343 lines without comments and tests, against 346. The saving is in its callers, which lost about 70 lines. Each of the old rules turned out to
answer a measured failure, so they could be merged but not dropped.

The first version halved the budget of bytes in a slow period, and raised it by a third otherwise. That is the old rule at the longer period, and we expected no change. But others' p99
beside waking sleepers went from 181 to 307 ms. We guessed that the budget swung too widely, and made the cut grow with the delay and the rise an eighth (`b030655`). That did not cure it.

## Measured
Before is `a70179c`, which has the bulk connection and the old controls. After is `c134594`, so other work lies between them too. They ran side by side on an idle 32-vCPU Zen 3 VM, with no violation and no void run.
`surge` had `--scale 0.04` and `crowds` 0.1, with three nodes on two vCPUs. `deep-history` had 0.2, three nodes on one vCPU, and 200 sleepers that woke over 10 s of a 25 s phase.

| | Before | After |
|---|---|---|
| `surge`: saved a second in the 5 s and the 15 s surge | 13,500; 11,200 | 14,100; 11,600 |
| Until p99 is under 300 ms again, after each | 16 s; over 40 s | 16 s; over 40 s |
| `crowds`: bystanders' p99 in calm, storm, waking and rebuild, ms | 32, 40, 39, 31 | 26, 51, 27, 28 |
| `deep-history`, two runs: p99 while they wake | 137, 155 ms | **429, 640 ms** |
| A sleeper's catching up, p50 | 4.2, 4.5 s | 3.8, 4.3 s |
| An ordinary reconnect's catching up, p99 | 0.3, 0.3 s | **1.0, 1.0 s** |

So `deep-history` is worse. The surge here is 2.7 times what the nodes save, and every refused send is offered again, so any store of that speed needs 31 s after the long one.

Three cures were then tried on `c134594`, on another VM and four runs at a time, with no run of the unchanged code. None came near the old figures, so none was kept.

| Change | p99 while they wake, ms |
|---|---|
| A light reader never joins the bulk queue, where the old lines would have promoted it | 476, 354 |
| A period of 100 ms | 500 |
| Every open bulk page counts as at least 128 KiB | 374, 578 |
| The first and the last | 334 |
| All three | 728, 307 |

**The cause is not known.** The pair of 181 and 307 ms differed by little but the scheduler, so some of the loss is probably its. The rest may be other work: three nodes on one vCPU pause each other, which can now get them
demoted. The next step is to run this workload on the commits between the two, and to count demotions and refusals of reads.

A first try at `surge` offered three nodes on one vCPU 30,000 a second. Neither build had reported when it was stopped after 260 s.
