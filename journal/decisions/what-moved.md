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

## At the real rate of connects

The figures above had a tenth of the target's connects. At 3,100 a second on 24 machines, version 0.2.0 spent 14 of its 19.8 cores on them:
4.5 ms and 91 packets between nodes for each. Barriers caused three quarters of those packets, and the store itself only 3% of the CPU.
So the question was cheap, and asking it 23 times, each behind a barrier, was not.

| Design | What a connect costs between nodes | Built |
|---|---|---|
| Rounds alone | A share of one round, and a question for each of the account's shards | Commit `0d7f2be` |
| A summary alone | A question for each shard that has news | No. It is always a little behind, as the kept index was. `sync`, the end of history and the check for forks all need a current answer. |
| **Rounds and a summary** | A share of one round, and a question for each shard that has news | Commit `d3bc05b` |
| Leases instead of rounds | No round | No. A wrong clock would give a wrong answer. |

Each part mends the other's fault. A round makes the summary exact, and the summary makes the cost independent of idle conversations.
Rounds alone remain as the path of a gateway that knows nothing of a cursor.

**The gateway counts the majorities.** If each leader ran its own barriers for a round, that would take two round trips in series, and 44 Raft messages a node.
Asking every node for its terms takes one round trip, and two messages a pair. A leader's and a voter's answers name each other's
incarnations, so a twin that is fenced off counts for nothing.

**A period is named by its last entry.** The summary has to vouch against forks, since a shard that is passed over checks no cursor.

| Name of a point in the summary | Why not |
|---|---|
| An index or a term | Both are used again after a rollback. |
| A stamp of the gateway's own | It means nothing at another gateway, so every failover starts cold. |
| A random name for each leader's feed | A machine that is put back with its memory keeps the name, and writes another history under it. |
| Every entry's hash | 14 GB a day at each gateway |

With periods, a leader names each account once in four seconds, however busy its group is, and a slot of the table is two bytes.
The price is that an account with news in the four seconds before its last visit is asked about once more.

**The backlog is only a guess.** The device names the time of the last entry that it heard of, and each shard that is asked adds the later
ones, if they are few. The device takes those that follow on from its own log, by place and by hash, and reads whatever is left. So a wrong time costs a round trip or some
bytes. Naming a place in every conversation would be exact, but would make the question grow with idle conversations again.

### What is measured, and what is not

In the simulator, a device with 101 conversations on 32 shards asks none of them when it returns to no news, and one after two messages.
Its short backlog is shown four round trips after dialling, where it took five. A gap planted in the summary fails 20 stories of 96.

The design was chosen on those counts, and neither it nor rounds alone has been timed at the target's rate.
The first comparison on real processes was at a twentieth of that rate, and it went the wrong way. It had 24 nodes on loopback, 256 shards, 600 accounts
and 150 connects a second. Both builds ran side by side, five seconds apart, while the machine's load swung from 64 to 186 on 32 cores. The generators lagged, so both
runs are void. Neither had a violation.

| | 0.2.0 | Rounds, summary and backlog |
|---|---|---|
| Cores with 5 sends a second, idle cost included | 2.2 | 2.8 |
| Cores with 500 | 2.9 | 2.8 |
| Delivery p99 with 5; with 500 | 44; 182 ms | 9; 402 ms |
| Catch-up p50 | 18 ms | 53 ms |

Three causes are likely, and none is confirmed. At six connects a second, a gateway gives each its own round of 46 packets, so rounds are not shared until about 20.
A round waits for the slowest of all nodes, and the shards are asked only after it. And the newer build has other changes, whose idle cost was not taken off.
The next things to try are sharing rounds at a lower rate, asking the shards during the round, and letting those questions share packets too.

### On a quiet machine, at half the rates

The second comparison set 0.2.0 (`e96591a`) against `da85589`, on one machine and not on separate ones. It had 32 cores, 24 nodes on loopback, 12,000 accounts
and 1,550 connects a second. Times are in milliseconds.

| | 0.2.0, run 2 (void) | 0.2.0, run 3 | `da85589`, run 2 | `da85589`, run 3 |
|---|---|---|---|---|
| 50 sends a second: cores | 15.7 | 14.5 | 8.9 | 9.1 |
| Delivery p50; p99 | 4.2; 15 | 3.3; 12 | 3.2; 12 | 3.2; 13 |
| 1,700 sends a second (the first phase): cores | 14.8 | 15.8 | 12.1 | 12.4 |
| Delivery p50; p99 | 14; 66 | 5.0; 28 | 3.7; 13 | 3.8; 14 |
| 5,200 sends a second (the peak): cores | 11.9 | 11.4 | 11.5 | 11.7 |
| Delivery p50; p99 | 181; 491 | 80; 243 | 122; 344 | 121; 360 |
| Catch-up of a returning device, all phases: p50; p99 | 447; 1,171 | 198; 637 | 223; 771 | 227; 794 |
| Catch-up of 14 new devices: p50; worst | 59; 3,717 | 48; 2,206 | 175; 3,588 | 178; 3,097 |
| The generators' lag, p99 (over 10 is void) | 20 | 6.5 | 7.1 | 7.5 |

- **Connects are cheaper.** With 1,550 a second and almost no sends, the nodes used 38% less CPU. That is still 5.8 ms a connect, with idle cost and 10,000 shows a second included.
  At 1,700 sends a second they used 23% less, and the p99 halved.
- **The peak is missed.** The cores were the same, and the p99 was about 45% higher than in 0.2.0's valid run, though lower than in its void one.
  Catch-up's p99 was about 23% higher, and a new device's median was more than three times as long.
- **The peak's cores probably measure the nodes' share of a full machine.** Both builds used fewer at 5,200 sends than at 1,700, while the median delivery took over 15 times as long.
  The generators share those 32 cores. Their CPU was not recorded by phase, and nor was the disk's queue, so the cause is not confirmed.

The evidence is thin: one valid run against two. Setup took 86 to 103 s, so a limit of 170 s cut off the first run of each build.
The builds also differ in everything else since 0.2.0, so neither the gain nor the loss is this design's alone. [The runs on separate machines](../measurements/the-real-peak.md) came later.

### Wrong guesses

- The table never grew past its first 64 slots, since a slot that had never been used looked as if it had been taken in the first period. Every story passed,
  because a full table only asks more. The test that demands that quiet accounts are passed over caught it.
- A token bucket for urgent rounds would have let a busy gateway send its full allowance for ever, at 46 packets each. It now sends none while it is busy.
- Scripts in which the store lies altered only pages. An honest backlog then went round the lie, so they now alter or drop that too.
