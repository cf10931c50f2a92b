# What an idle connection costs, and what presence does

## The problem
`lanternpost-lab bench idle` restarts three nodes, connects 15,000 devices and divides the growth in resident
memory. It gave 28 to 31 KiB against a goal of 20, but 11.5 with a small memory budget. The guess was that
sign-ins filled the caches, and that TLS buffers and the allocator made up the rest.

## Attempts
One figure a run, on a machine with a load average of 20 to 100.

| Change | KiB a connection |
|---|---|
| None | 31.4, 38.4, 44.6 |
| Freed memory is returned after 0.1 s | 26.8 |
| No huge pages | 28.4 |
| Both | 26.9 |
| **Whole shards are read past the block cache** | 11.2, 13.1; with the presence sets below, 11.8, 12.3 |

The allocator's settings left the figure well over the goal, so the memory was live. `heaptrack`, on one node built with
the system's allocator, put 71 of 155 MiB in cached blocks that the scrub had read. It starts with the node, reads
10 MB a second, and so ran for just as long as the devices took to connect. I first took those blocks for a
shard copy caused by the profiler, since both use one function.

So the connections had never been the cause, and the cost was bounded by the cache's size. But it was a real
fault: scrubs, copies and backups churned the cache, and the scrub could not see damage under a cached block.
`lsm-tree` has no read that skips the cache, so they now open each table again behind a cache of no size.

## What a connection holds
From a profile of 2,000 connections at one node:

| Part | KiB |
|---|---|
| `rustls`: the buffer for incoming records | 4.0 |
| Its connection state, with our stream and gate around it | 2.9 |
| Two AEAD keys | 1.1 |
| The session | 0.4 |

`rustls`'s unbuffered interface would save the first row. That was not built: it means rewriting the handshake's
hand-over and the stream, for a goal that is already met. The kernel's memory for the socket is not counted.

## Presence
Every node knows which accounts are online at every other. A scratch program built three layouts for 2 million
accounts on 36 nodes, a quarter of them on two. Two runs, on the same busy machine; bytes are those asked of
the allocator.

| Layout | Bytes an account | Finding one account's nodes | Slowest insert | Losing a peer |
|---|---|---|---|---|
| One hash table of lists, as it was | 77 | 0.1 µs | 87, 102 ms | 44, 76 ms |
| One B-tree of pairs | 34 | 0.8 µs | 203, 387 ms | 80, 89 ms |
| **A hash set for each node** | 13 | 1.3, 1.7 µs | 0.8, 0.9 ms | Under 0.01 ms |

The memory, 154 MB on every node, mattered less than the last two columns: they are pauses of the core thread,
and one falls in the middle of every failover. (The B-tree's slowest insert is probably the scheduler.) With a set
for each node, 2 million accounts take 26 MB, or up to twice that just after the sets have doubled. The price is a
probe for each reader and node, about 1.5 ms for a message to 1,000 accounts at that scale. Every node still hears of every
arrival and departure, so this grows with the population and not with a node's share of it.

## With a row cache
At `db1faf5b`, on a crowded machine, `idle` gave 32.2 KiB and `idle-tight` 15.1, in one run each. Version 0.3.0's manual had 11.9 to 12.7, and the goal was no more.
We suspect [the row cache](../decisions/cheap-returns.md), which is new, and which sign-ins now fill. When full, it is a twelfth of a node's budget, or 17.5 and 2.2 KiB for each of these connections.
That would explain all but 2 KiB of each rise, and would not grow with more connections. No heap profile has confirmed it.
