# Backlogs from memory

## The problem

Three deliveries in four are catch-up. A replica kept history in memory only until its next flush, which comes within 30 s. After that, each
conversation of a returning device cost a look into the tree and a read of a file, on all the shards that it asked.

## The options

| Option | For | Against |
|---|---|---|
| A cache of each conversation's last entries, filled as they are applied | It can favour conversations whose readers are away. | Each message pays for an insertion and an eviction. Undoing, repair and restores must each clear it. Not built. |
| **Keep the latest flushes as they are** | They are already in memory, sorted and immutable, so keeping them costs nothing for each message. A copy or a restore opens a new `Kv`, which has none. | A read looks into up to 16 maps. Busy conversations push out quiet ones. |
| That, and read short backlogs on the shard's own thread (`df00519f`) | It saves a hand-over between threads. | See below. |
| An inbox for each account | One shard answers a return. | [Tried later](cheap-returns.md). |

Only leaders keep flushes, since only they are asked for backlogs. They share an eighth of the node's memory budget, up to `recent_history_bytes`.
Only bytes of history are kept. Who may read them is decided from the shard's state on every call, so a removed device gains nothing.

## The figures

Each is a run of `scripts/faults_at_capacity.py capacity 3600` with a warm-up of 30 s, on 32 otherwise idle vCPUs. The three builds took turns. No run had a violation.

| Build | Nodes' CPU, µs a send | p99, ms | Catch-up p99, ms | Peak MiB |
|---|---|---|---|---|
| Nothing kept | 2,013; 1,917; (2,035) | 27; 36; (103) | 286; 368; (742) | 504; 512; (508) |
| **Flushes kept** (`26547521`) | 1,836; 1,833; 1,844 | 30; 20; 20 | 281; 210; 238 | 564; 544; 530 |
| Kept, and read on the shard's thread (`df00519f`) | 2,099; 1,778; 1,879 | 33; 18; 23 | 339; 198; 256 | 541; 534; 546 |

The run in brackets is void, because its generator lagged. So keeping flushes saves 4 to 9% of the CPU for about 35 MiB, against only two valid runs without it. The p99s overlap.

**This workload flatters the cache.** Its devices are away for about 25 s, and at the target they are away for half an hour. Sixteen flushes cover eight minutes at most, and
less on a busy node. It must be measured again with `workloads/tenth.toml`, beside an inbox.

## What failed, and wrong guesses

- The guess was that reading on the shard's thread would save another 7%, as an earlier trial had. It can't be told from no gain. These nodes have one core each, where a hand-over is cheapest.
- It also changed how [returns take turns](returns-take-turns.md). Two tests of the line no longer formed one, since they slow the reading threads.
  And the simulator's story of a lost zone did not recover: its p99 was 35 s, half a minute after the zone was back. That was one seed, and the cause was not traced.
  Without the change the same story passed. It is near its limit, so shifted dice may be all that happened, and then the design before this one can fail in the same way.
- Flushes that have been dropped are not counted while they wait to be freed on another thread.
