# Keeping reads of the disk off the core thread

## The problem
One thread applies commands, answers queries and sends heartbeats and pushes. It also read the tree. Once the conversations' state outgrew the caches, a connect with nothing new made 71 to 162
blocking reads on it, and a send 9 to 16. The cache was also divided by all shards, so on 24 nodes seven eighths of it went unused.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Each command declares what it will read | The logic is written twice, and what a journal reads depends on its content. An omission blocks, silently. |
| Run the command on a reader, over a snapshot, to warm the cache | The snapshot lacks what is unflushed, so some reads would still block. |
| Lend the whole shard to a reader for any command that may miss | Exact, but the warm path pays a hand-over, and flushes, copies and queries all wait for the loan. |
| **Let a miss come back empty, undo the work, load, and try again** | Chosen. A machine already had to survive empty reads, since a damaged disk gives them. |

The unit is a Raft entry, not a command. Half an entry would have left the checkpoint between two positions, for every flush, copy and backup to mind.

`lsm-tree` has no read that stops at its cache. A cache of rows in front of it would have sent every new key to a reader, though a cached filter rules it out. So each table is opened a second time, with a descriptor that can't be read from.
That rests on the library reporting such a failure and never passing over it, which a test checks against a model.

What has been loaded is kept with the entry or the query, until the replica's next flush. The block cache alone would not do: with a small one, an attempt could miss the same block for ever.

A replica that has missed lately makes a dry run of each new entry, and undoes it. That is the prefetch, and it needs no code for any one command.
Old log for a follower that is behind is read by the same threads, which replaced a budget of bytes for each millisecond.

## Measured
[The manual](../measurements/earlier-figures.md#state-larger-than-memory) has the final run. An earlier one restarted the same three nodes in each way in turn, at a third of a node's peak load, with 3.0 GB of state each.
It is void, since the restarts raised the generator's lag to 20 ms. "Blocking" is a switch that made a miss read the disk at once.

| | Delivery p99 | Waits a second | File reads on the core thread, a second |
|---|---|---|---|
| Warm | 17.1 and 18.7 ms | 40 | 0 |
| Warm, blocking | 18.3 ms | | 230 |
| Capped at 302 MB | 70.7 ms. The phase began 4 s after a late restart; its median second had 18. | 1,170 | 0 |
| Capped, with no dry runs | 19.7 ms | 1,610 | 0 |
| Capped, blocking | 19.8 ms | | 2,660 |

**So at that load, on these machines' disks, blocking cost no latency that could be seen.** The page cache answered most of those reads. At the full load, a blocking core read 64 MB/s from the disk and was 61% busy,
against 58%. That run overloaded its one generator, so its times say nothing. It also had one violation: a device had not reported its state 30 s after an operation, while deliveries were tens of seconds late.
The gain is that a slow read can no longer hold up heartbeats and other shards, which a simulated test shows and no run on a slow disk has.

Most waits are those of queries, which no dry run can help.

## What it costs
Loading 10,000 dormant accounts into one node with 340 MiB is nearly all misses that the page cache answers. One run each, on two cores:

| | Core thread's time |
|---|---|
| Blocking | 46.6 s |
| As first built (`61f086e`) | 64.2 s |
| An attempt keeps what it finds in the cache (`75d44a4`) | 61.1 s |
| The same, with no dry runs ahead | 55.0 s |

So a saturated node now makes none (`a2bc0c8`), and such a load still costs at least 18% more than it did. A larger one, of 60,000 accounts, went from 233 s to 363 s at `61f086e`.

That rule had a hole. Without dry runs a replica gets one read in each round, however idle the disk is. At 1.3 million accounts, a saturated node with rounds of 15 ms stayed behind on 16 of
the 21 replicas that it did not lead, for eight minutes. A replica that is over 64 entries behind now makes dry runs even on such a node. In a simulated story of 20 s, that alone left 1,383 commands unapplied
in place of 1,801, because each flush outdated what had been loaded. So they are also made again after a flush, which leaves under 200. It has not been tried again at full size.

On the warm path each send copies the values that it changes, in case it is undone. That was not timed by itself. The whole node's CPU did not rise against the blocking switch, but that switch makes the same copies.

## What went wrong
- I gave each pool four readers for each CPU. That added 40 MB to a node of 64 MiB, and the system killed a node with eight at a cap of 232 MB. The budget now limits them.
- A node with a budget of 64 MiB does not stay near it. Set-up and live load took it to 233 MB, and under a cap of 153 MB it was killed during set-up. Where that memory goes has not been traced.
- The only run under load on 50 million records was on a machine with a load average of 100, and is void. Its pages took 435 ms at the median and 2.7 s at worst. The busy machine is the likely cause, but that was not shown.
- Five guards were removed in one build: the unreadable descriptor, forgetting loads at a flush, the bound on the backlog, dry runs, and undoing the outbox. The tests of each failed.

## What is left
Opening a replica, at a start or after a copy, reads a few keys on the calling thread. A replica that waits for a read holds up its later entries, whatever conversations they are for.
