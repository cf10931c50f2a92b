# What the fixes of 0.5.0 cost

The lab ran the quarter peak on six nodes, on an otherwise idle machine of 32 cores. The two programs ran alternately, three times each.
No run had a refusal or a violation, and no generator lagged.

| | 0.4.0 (`a1311591`) | `addfa2c4` |
|---|---|---|
| The nodes' cores | 3.97, 3.96, 3.84 | 4.01, 4.33, 3.90 |
| p50, in ms | 8.7, 8.6, 8.5 | 8.7, 9.1, 8.5 |
| p99, in ms | 20.3, 18.9, 17.9 | 19.0, 19.4, 17.9 |

A second set compared it with `d7792115`, which has the quarantine after a restore.

| | 0.4.0 (`a1311591`) | `d7792115` |
|---|---|---|
| The nodes' cores | 3.93, 3.87, 4.08 | 3.89, 4.18, 3.85 |
| p50, in ms | 8.7, 8.5, 8.8 | 8.4, 8.9, 8.5 |
| p99, in ms | 18.8, 17.8, 18.4 | 17.7, 18.4, 17.5 |

A third set ran `b59271ae`, whose replicas all keep the wake-ups that are owed. The machine grew faster with each run, and the new program ran second, so these figures show no cost but no gain either.

| | 0.4.0 (`a1311591`) | `b59271ae` |
|---|---|---|
| The nodes' cores | 4.40, 4.33, 3.97 | 4.33, 4.01, 3.82 |
| p50, in ms | 9.4, 9.2, 8.7 | 9.2, 8.8, 8.4 |
| p99, in ms | 22.9, 19.9, 18.7 | 19.4, 18.4, 18.1 |

In the first set, the nodes took 1%, 9% and 2% more CPU in the three pairs. These costs were not measured by themselves:

- A long journal takes eight times the round trips, a new connection begins with three reads, and nodes and fronts pace their sockets.
- `chats` walks every unread message, and a send by a group's name reads ahead of other groups' backlogs.
- Choosing whom to wake takes one more read for each reader and group.
- In a bucket, each home asks once about each new piece, and backups copy all of them.

The fixes after `d7792115` add these, which were not measured by themselves either:

- A message and a head take about 11 more bytes, and a call takes 9. A sign-in reads up to eight more rows, and a change to a group writes one more.
- Each replica of a shard keeps the wake-ups that are owed.
- A node that writes syncs one more small file each second, and each read of flushed history takes two short locks.
- Each scrub reads a bucket's objects, at ten a second for each node.
- An edit from the page, and a library's command by title, take one more round trip.

[The changelog](../CHANGELOG.md#050) lists the new waits and refusals.
