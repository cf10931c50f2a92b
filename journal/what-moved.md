# Where a returning device learns what moved

Three deliveries in four are catch-up, and each begins with the question of which conversations have
grown. The index that answers it can be kept at the account, or left at the conversations' shards and
asked for. Both were built and run.

- **Asked (chosen).** The account's shard lists the shards that hold its conversations. The gateway asks
  each, behind a read barrier. A send does no work for this.
- **Kept** (commit `0e64e3a`). Every 100 ms each leader sends the new heads to every member's shard, which
  commits them. A returning device asks one shard. It was built with no recovery after a failover, so its
  cost is a lower bound.

## Measured

Five nodes, 48 shards, 600 users with the devices and contacts of `peak.toml`, 20 s after a warm-up. The
two builds ran side by side on a busy machine, so compare within a row only. No run had a violation.

| Sends/s | Connects/s | Server CPU, asked | Kept | Catch-up p99, asked | Kept |
|---|---|---|---|---|---|
| 600 | 18 (the ratio in `peak.toml`) | 20.5 s, 19.3 s | 23.5 s, 21.5 s | 28 ms, 90 ms | 679 ms, 745 ms |
| 600 | 180 (the target's ratio) | 31.1 s, 39.5 s | 31.3 s, 39.6 s | 439 ms, 56 ms | 2,270 ms, 2,318 ms |
| 20 | about 100 (200 asked for) | 16.2 s | 13.6 s | 37 ms | 1,253 ms |

The expectation was that asking a score of shards would lose clearly once connects were frequent. It
only drew at the target's ratio, and lost by 19% when there was almost nothing but connects.

What decided it is the last two columns. The kept index is always a little behind, so a device that
connects just after a message is saved is told neither by a push nor by the index, and learns of it from
the next message, up to 8 s later. Closing that gap takes either a push when the index catches up, or
asking the shards for their tails, which is the other design. Asking is exact, and needs no repair.

A reconnect storm is the case in which the chosen design pays most. It was not measured at full size.

## Making the question cheap

Times are for one shard's answer, from `cargo bench -p lanternpost-store`, with 10,000 conversations.

| | Everything has moved | Little has |
|---|---|---|
| Scan the account's keys | 14.8 µs | 14.2 µs |
| One value lists up to 32 conversations | 11.8 µs | 7.1 µs |
| The same, with history out of the tree | 7.5 µs | 3.9 µs |

A scan merges every level of the tree and gets no help from its filters, and most accounts have one or
two conversations at a shard. An account with thousands there would pay for each on every connect. So a
shard also remembers, in memory, which conversations its last 2,048 entries went to, and uses whichever
list is shorter. Such an account still pays for all its conversations after a longer absence.
