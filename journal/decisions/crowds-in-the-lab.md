# Crowds in the lab

## The problem

A node's death cost 43 ms with 1,300 devices on each node, and 1 to 2 s with 6,400. The lab could not show the second figure by itself.
A process may open 20,000 files and a device holds two sockets, so one generator stopped at 9,600 devices. Several generators needed a cluster that someone else had
started, and then faults had to come from outside. Light devices left a front after their first sign-in. Every run made its population anew, or reused folders that earlier runs had changed.

All timings below are single runs of a debug build, on a machine whose load was above its 32 cores. They show that things work, and compare nothing.

## One command

The first generator now starts the nodes, the fronts and the other generators. It uses the protocol that generators on several machines already had, so there is still one way to merge records.
It takes one generator for each 6,400 devices, and not 9,600, because devices dial further nodes in a fault, and generators at the limit had run out of files just then.

The lab founds its cluster with the nodes' own program (`cluster init`, `node join`), and edits only four keys of their settings. Writing the settings from the lab's own types works today. It would
stop working for 0.5.0 as soon as the settings gain a key, since a node refuses keys that it doesn't know.

A front has no way to notice that its parent was killed, and a release's front can't be given one. So fronts and generators start through the hidden command `tied`, which asks the kernel for a signal at the parent's death, and then becomes the program.

## Addresses

A front gives one address at most half of its room, and a node gives one address 1,024 handshakes at once. A crowd from 127.0.0.1 would have measured those two rules, and needed twice the fronts.
Each connection now binds a random loopback address. A plain `bind` would also pick a port, which `connect` then avoids for every process on the machine, so the lab sets `IP_BIND_ADDRESS_NO_PORT`.

The cost is that the lab opens sockets and tunnels itself, through the client's `Transport`. If the way to open a tunnel changes, `rig/network.rs` must follow. The client still sees only tunnels' addresses, as one that joined by a link does.
Mapping nodes' addresses to tunnels behind its back would have been less code, but would hide from it that there is a front.

## Populations

| Way | Outcome |
|---|---|
| A copy of the nodes' folders | Not built. It fixes the number of nodes, and copies count as old disks. |
| A follower's folder, restored from a copy | Works for 0.5.0, for a day, if the follower outlives the nodes. With the ledger it begins a quarantine, since no copy of a follower's ledger counts. We had expected it to work. |
| The same, with the ledger in a shared folder, as `dev` has it | Chosen for version 6. The copy of that folder is the new cluster's ledger. |

The first loaded population passed every check, and was wrong: the median delivery took 47 ms where 2 ms is usual. A conversation's numbers jump at its first entry after a restore, and each reader waits for the gap to fill, and then reads.

Our first cure had light devices accept an entry whose running hash follows the last. That mended the median. But the count of answers then showed 397 reads for 218 returns, against none on a fresh cluster, because the store gives no backlog across the jump.
So we took it out again. Setup now writes one message in each conversation before any device takes a cursor. That costs a read and a send for each conversation, in every run.

## The load is the same

We played `crowded-restart`'s people at a twentieth of the size, with 250 sends and 65 connects a second and no fault. In all five runs the sends, the devices, their numbers of stays and the 15,633 shows were identical.

| Lab | Nodes | Saved | Pushed entries | Fetched entries | Reads | Returns | Calls for facts |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.5.0 | 3,470 | 12,827 | 774 | 0 | 218 | 73 |
| New | 0.5.0 | 3,471 | 12,836 | 774 | 0 | 218 | 73 |
| New, three generators, with the first cure | 0.5.0, loaded | 3,465 | 12,789 | 798 | **397** | 218 | 73 |
| New, three generators | 0.5.0, loaded | 3,470 | 12,833 | 774 | 0 | 221 | 73 |
| The same, through two fronts | New, loaded | 3,470 | 12,833 | 776 | 0 | 218 | 73 |

Pings are not in the table. Their answers varied from 695 to 1,154 between these runs.

## Old cursors

A cursor is the node's own bytes, and one from before a restore means nothing, so the lab can neither forge one nor keep one with the population. Instead offline devices take theirs in setup, and `missed_messages` are then sent without them.
That gives a real backlog on any version. It does not make the cursor old by the clock, and the backlog is in the nodes' caches unless `--memory-mib` is small.

Light devices of circles already know their contacts' facts. So circles can now do without turns, and serve as an ordinary population that is made once.

## Cheap devices: what was not reached

The aim was a few KiB and a few µs a second for each device. A light device still takes about 60 KiB and 13 µs a second: a generator with 6,378 of them held 510 MiB, of which about 150 is there with none.
Without standbys it held 390 MiB, so a connection takes 19 KiB. That is the client's own TLS, WebSocket and task, which the lab can't shrink without changing the client.

A third kind of device, with TLS and framing of its own, might reach the aim. We did not write one. It would have to follow every change to the client's session, which is the very code to be measured.
We made the population lean instead: `quarter-million` has accounts of 2.3 devices and about six conversations, of which four fifths are online, and still 4.4 live deliveries a send.
A device that moves there has fewer conversations to catch up on than one of `crowded-gateways`, so the two workloads' times can't be compared.

## What limits the size

Open files do. A node takes 17,391 connections, so 250,000 devices with standbys need 29 nodes, and cannot be put on three. Each further node costs CPU of its own: 36 idle ones with 144 shards kept 2.5 cores busy.

The largest run so far had 38,268 devices online, on six nodes of 0.5.0 and six generators, with a death, a freeze and a storm. It had no violation, and was void, since all shared six busy cores.
In calm its generators took 0.6 cores and 2.6 GiB, and its nodes 0.7 cores and 4.4 GiB. Another run had 36 nodes and 39 generators, with 5,000 devices.
**The full 250,000 have not been run.** In proportion they need about 50 GiB of memory and 20 GB of disk, and 11 cores in calm.

Small runs on 0.5.0 already show what the lab was to show. With 2,000 devices on three fronts, the p99 of the worst 10 s was 0.2 s when a front died, 16.7 s when one froze, and 1.9 s in a rolling restart.
A tenth of `old-cursors` had 4.2 live and 20.5 total deliveries a send, where the target has 4.4 and 19.
