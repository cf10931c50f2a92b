# One class from end to end

## The problem

Each queue had its own idea of what matters, and most had none. So [a storm](../bugs/bug-0.6-storm-holds-off-a-removal.md) or [a flood](../bugs/bug-0.6-flood-through-a-front-holds-off-a-removal.md) kept a thief in,
and in a storm of 2 million devices a sender waited 40 s behind those who had nothing to say.

## The design

A device says why it dials, by a further name in its hello: standby, usual, hurried or urgent. Older nodes and fronts pass over such names, and over the new field in a call.

| Hop | What an urgent request gets | Shared out by |
|---|---|---|
| A front's handshakes | Every other turn. The rest still go newest first. | One place for each address |
| A node's places for handshakes | Whoever has to wait has its hello looked at first, and an urgent one passes. | Four for each address, of 2,048 |
| The turn at the key exchange | A line of its own, as the hurried have | The same |
| The worker's sockets | It is read first. | 16 in a round, for anyone |
| The gateway | No queue and no window | 256 calls in 250 ms, by address and then by key |
| The leader | [Its reserve](../bugs/bug-0.6-long-messages-hold-off-a-removal.md), by the kind of command | Nothing |

Anyone can claim to be urgent. So each reserve is small, and a claim that is denied is served as if it had not been made.

| Not built | Why |
|---|---|
| A mark before the TLS hello | Nodes of 0.6.0 would hang up. |
| Telling a removal by its calls | Its first are a sign-in and a question for facts, like everyone's. |
| A deadline that stops while the device holds a place | The thief would still be in for as long as the storm lasts. |
| A reserve of seats on a full node | A claimant would keep its seat, so such seats need a time limit. A standby gives way already. |

## The storm

8,800 devices returned through four fronts to three nodes. The nodes shared one core with four busy loops, and the fronts had two. `handshakes` was 1,600, so the crowd was 3.7 times the places, as it is at the full size. There were 45 sends a second.
The first two columns are three runs each, in turn, on a quiet machine. The second has `42aa7bd2` to `f4a0099e`. The third is one run on a busy machine, and **void** for lag, so only its counts are given.

| For each device, with its standby | Before | All wait in line | And one place each (`c004e6d7`) |
|---|---|---|---|
| Dials that were put off | 1.59 to 1.69 | 0.21 to 0.33 | 0.11 |
| Dials that hung up in line | 0.04 to 0.09 | 0.73 to 0.76 | 0.56 |
| Shards asked | 0.45 to 0.69 | 1.13 to 1.19 | 0.22 |
| Calls | 4.3 | 4.3 | 4.1 |
| The nodes' CPU in 50 s, ms | 2.31 to 2.43 | 2.25 to 2.56 | |
| The fronts' CPU in 50 s, ms | 3.22 to 3.75 | 2.97 to 3.14 | |
| Current again, p50, s | 5.4 to 5.8 | 4.1 to 5.2 | |
| The same, p99 | 10.7 to 10.9 | 9.1 to 11.0 | |
| Messages shown, p99, s | 6.5 to 8.1 | 2.7 to 4.8 | |

The second column has three changes, which were not timed apart. A crowd behind fronts waits with its hellos unread, where most were put off. Senders have a line of their own.
The node's last word says how long the crowd will last, and the device dials no standby and pings seldom until then.

**We expected the nodes' CPU to fall, and it did not.** The counts showed why. A front's own line made most devices race a second node after 300 ms, and the front serves the newest first.
Those dials used to be put off. Now they held places, and led devices away from home, where no inbox has their news. So a device now gives the second place up once it has its first.

**The storm is hardly shorter, and 2 million devices in 30 s is not shown.** A device still costs two handshakes and two sign-ins, and over half still make a front's handshake in vain.
A race for the same node, dropped as soon as one tunnel opens, would spare most of those. It was not built, since a front can also hang on one node.

## Overload

Three nodes shared one core, with their data in memory, and had 1,000 accounts like those of `overload.toml`. Each load lasted a minute. These are thousands saved a second in the worst 10 s, in three runs each on a quiet machine.
The generators had time to spare, but we stopped them before their reports, so neither their lag nor the checker's verdict is known.

| Offered | Before | With refused senders first | Pushes for each send at the end |
|---|---|---|---|
| 5,500, a little past capacity | 3.0, 4.7, 4.2 | 3.6, 4.1, 3.7 | 4.0 to 4.9 |
| 11,000 | 2.8, 3.9, 3.5 | 3.0, 3.3, 3.5 | 5.7 to 6.1 |
| 22,000 | 2.6, 3.4, 3.2 | 3.0, 3.7, 3.3 | 5.6 to 6.2 |

The best minute saved 5,000 a second. **So the worst 10 s save 60 to 75% of capacity, and the goal of nine tenths is missed.** The change was for fairness, and gains no throughput. We did not measure what it does for the slowest senders.

We had guessed that refusals take the time. There is about one for each send, but the kernel's share did not rise. This is a profile of the starting code on the same core, in µs for each saved send.

| | At capacity | At four times, after 30 s |
|---|---|---|
| Lanes and workers | 189 | 240 |
| Of that, encoding and copying | 41 | 74 |
| Of that, the kernel | 27 | 25 |
| Pages for returning devices | 8 | 25 |
| Flushes and compaction | 9 | 29 |
| Pushes for each send | 3.6 | 5.3 |

Pushes a second stay level, at 15,000 to 24,000. A generator keeps a device online until its sends are saved, so 60% more are online after a minute, and each message has that many more readers.
The rest is owed work that comes later, such as compaction. Messages from a backlog should also carry more hints, which would explain the encoding, but we did not count those.
Nine tenths would need deliveries to wait while sends are saved. That moves the wait from the sender to the reader, and was not built.
