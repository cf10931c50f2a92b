# What a message costs the nodes

These were the first attempts. Pacing later came back in another form: see [keeping-a-beat.md](../decisions/keeping-a-beat.md).

## The goals, and where they stood
On three nodes and ten cores, at 10,000 messages a second: a p99 of 3.5 ms and 225 µs of CPU a message.
Flat out: 16,400 messages a core-second. **All three are missed.**

| Three runs | p50 | p99 | µs a message | A core-second |
|---|---|---|---|---|
| 10,000/s | 2.2 ms | 4.0-5.2 ms | 364-387 | |
| Flat out, 70,000-72,000/s | | | 111-115 | 8,700-9,000 |

All figures here are from `cargo bench -p lanternpost-server --bench flood` on an otherwise idle 32-core
EPYC VM, with thin LTO unless said otherwise: 8,000 connections, 392 bytes, four receivers, runs of 5 s. Its senders
only sign and count, since whole devices can't saturate the nodes from one machine. The VM was a fresh one
for each table, and the same code differed by up to a third between them, so compare only within a table.

## Where the time goes
| Threads | At 10,000/s | Flat out |
|---|---|---|
| Devices' sockets | 171-181 µs | 66-68 µs |
| Cores, all three | 152-160 µs | 36-37 µs |
| Log | 37-42 µs | 4 µs |
| Flushes and checks | 4 µs | 6 µs |

The work is the same in both columns. The difference is batching: at 10,000 a second each node sees a
message every 100 µs, and wakes for nearly every one. A message needs five writes to five sockets, each of
which wakes a reader, and one signature check, which is 39 µs alone. Those alone took 131 µs with the
sockets served only once a millisecond.

Flat out, the cores' profile has no peak: applying the entry on three replicas is 13%, Raft 12%, TLS to
peers 13%, and the rest is spread over copies, allocations and encoding.

## Attempt 1: fewer wake-ups, by pacing (715ca43, removed)
A thread sleeps out the rest of a fixed round, so no one has to wake it. One run each, fat LTO, one
socket thread; the paced rows have no write gap.

| Round | p50 | p99 | µs a message |
|---|---|---|---|
| None | 2.6 ms | 6.7 ms | 362 |
| 0.5 ms | 4.5 ms | 7.6 ms | 284 |
| 1 ms | 6.6 ms | 10.2 ms | 239 |

A message passes nine threads, and waits half a round at each. Even at three times the latency goal the
CPU goal is not met. Latency matters more, so this went.

## Attempt 2: faster wake-ups, by polling (47bfbd6, removed)
A thread polls for a while before it sleeps. Three runs each.

| Polling | p50 | p99 | µs a message |
|---|---|---|---|
| None | 2.2 ms | 4.0-5.2 ms | 364-387 |
| 60 µs | 2.1-2.2 ms | 3.6-3.9 ms | 497-507 |
| 500 µs | 1.8-2.0 ms | 6.9-8.5 ms | 860-892 |

A third more CPU bought under a millisecond, and still missed. The guess had been that polling would pay
for itself by sparing senders the wake-up. It spared the core half of them and cost more than it saved. With
long polls the threads took the cores that the log needed.

## Attempt 3: batching only when saturated (kept)
A socket thread that is over 90% busy holds frames for up to 40 ms, so that several for one device leave in
one write. Flat out, three runs each:

| | Messages/s | µs a message |
|---|---|---|
| No holding | 70,800-77,100 | 119-131 |
| Hold writes | 69,000-70,800 | 114-119 |
| **Hold writes, and read in batches** | 69,700-72,200 | 111-115 |
| The same, with one socket thread for two | 46,600-47,500 | 102-103 |

It saves a tenth of the CPU and adds no throughput, since each node's core thread is then 85% busy: that
thread caps a node at about 80,000 commands a second. At 35,000 a second it changed nothing measurable. The
first version held writes only while calls were queued to be read (db847ec), and hardly ever applied with two threads.

## Smaller things
- **Signatures**, on a Xeon: 39 µs alone, 25 in eights, 20 in batches of 128, and 16 with the AVX-512 backend.
- **Fat LTO** took flat out from 119 to 107 µs, in one run each.
- **Frames that can wait.** With 24 nodes each link is nearly idle, so nothing batches by itself and packets
  are the cost. Presence notes, cursors and routine heartbeats now wait up to 20 ms for a frame that can't.
  Counting calls also showed one request for a contact's facts for every message sent, each behind a read
  barrier; a first request now needs none.

## What would get further
Flat out: a core thread for each part of the shards, and `io_uring` for the writes. At a steady rate the
floor on this kind of machine is the five writes and the signature, over half the goal by themselves.

`io_uring` was tried later (4d27ad1, removed) and saved nothing: 126–133 µs a message flat out, against 130–142.
[keeping-a-beat.md](../decisions/keeping-a-beat.md) has the runs and a newer profile. More core threads remain untried.
