# What more cores buy one node

## The problem
One thread runs a node's Raft groups, its state machines, its gateway and its links to peers. The goal was that a node carries three times as much on eight cores as on two.
That needs the thread to do at most a sixth of the work, and it does a third to two fifths.

All figures are from `cargo bench -p lanternpost-server --bench flood -- --rate 0 --secs 4` on an idle 32-vCPU Zen 3 VM, built without LTO, one run each. The code was
`78e7759` but for unrelated commits. Three nodes share 6 or 24 vCPUs, with the socket threads that two or eight would give each. The senders have the rest, which is only eight in the larger runs.

| Three nodes | Messages a second | Against two cores | µs a message: all | Cores | Their helpers | Sockets |
|---|---|---|---|---|---|---|
| Two cores each | 34,200 | | 154 | 60 | | 68 |
| **Eight each, two socket threads (kept)** | **55,000** | **1.6** | 159 | 51 | | 84 |
| Attempt 1: four socket threads | 49,100 | 1.4 | 186 | 60 | | 105 |
| Attempt 2: that, and the peers' links on a helper thread | 51,600 | 1.5 | 197 | 55 | 9 | 108 |
| Attempt 3: that first, and shards applied on three threads | 54,100 | 1.6 | 185 | 49 | 15 | 100 |
| All three | 62,500 | 1.8 | 188 | 42 | 27 | 97 |

In every row with eight cores, the core threads were 88 to 98% busy. Attempts 2 and 3 are `78e7759`, removed in `23caec9`. Both fork and join within a round, and only while the core is saturated.

## Why they failed
The guess was that applying is two fifths of the core's time and the links a fifth, so that both together would halve it. They took 18 µs off it and spent 27 on helpers.
The profile is flat: the largest parts are copying memory (6% of a node's CPU) and allocating it (2.4%), and no other function of the core has 2%. We read that as cache misses, but did not count them.
If so, work that moves to another core takes its misses along, and adds more when the core reads the results. Decoding, routing, pushing and the joins all stay serial.

What would reach the goal is several cores that share nothing, each with its own shards, log and links. That is what several nodes on one machine are, and a cluster's capacity
[grows with its nodes](earlier-figures.md#capacity). So a node is best given about four cores.

## A node with no peers
With `--nodes 1` there is no replication, and the sockets are the limit.

| Cores | Socket threads | Messages a second | Against two cores |
|---|---|---|---|
| 2 | 1 | 15,400, with 4,503 refusals | |
| 8 | 2 (the default) | 33,400 | 2.2 |
| 8 | 4 | 49,400 | 3.2 |
| 8 | 4, and attempt 3 | 49,200 | 3.2 |

That 3.2 flatters: no real cluster is without replicas, and the first row left part of its second core idle. More socket threads also cost more CPU a message, since none is busy enough to
gather frames. So the default stayed at a quarter of the CPUs.

## What the guards cost
The running hash of a shard's commands put every byte through BLAKE3 on every replica. On Zen 5, BLAKE3 was 12% of the core thread, and a command's bytes are about two thirds of what it hashed. That hash only tells accidents
apart, so it is now XXH3 (`212fa77`). In `versus flat-out` a message went from 186 to 180 µs, in one run each that also differed by the new scheduler. The hashes that devices check are part of the protocol, and were left.
Neither the quotas nor the counter outside the disk showed among the profile's first hundred functions.

That did not win the loss back. Flat out, `c134594` spends 172 µs on a message where 0.2.0 spends 140 to 144. The loss was not traced commit by commit. Two candidates are the threads that write and regroup
history, which take 15 to 20 µs a message in `flood`, and the bookkeeping that lets an entry be undone after a cache miss.
