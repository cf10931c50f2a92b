# A return asks only its own shards

## The problem

At the full size a return took 131 ms, against a limit of 15. It waited up to 35 ms for a busy gateway's next round, up to 25 ms each way for the round's frames to find other packets, and then for the slowest of 70 links.
One bare round trip had a p99 of 48 ms there, so the slowest of 70 was nearly always late, and one stalled node held up every return in the cluster.

A lean account has about six shards. To be current, its device needs a word from each of their leaders and from one other replica of each, all sent after its question. Nothing less will do without trusting clocks.

## The options

The packets are calculated, for each direction of one link at the full size. Such a link carries about 55 a second anyway.

| Option | Deliberate wait, ms | Further packets a second | Waits for |
|---|---|---|---|
| As before | 65 | About 10 | All 70 links |
| The same rounds, sent at once | 17 | 57 | All |
| A round for each return, riding for at most 8 ms | 16 | 90 | All |
| **A round for each return, sent at once to those that it needs** | **2** | **About 25** | **About 11** |
| One node starts rounds for all, and every node answers every other | 17, and a hop | 28 | The leaders, if it is sorted by shard. It needs new frames. |

Only the chosen one was built.

## The design

- **The cursor names the shards.** It already had a place for each, and now keeps one also for a shard with nothing in it. A question that comes after the sign-in goes by the shards that the sign-in found. A shard that a round lacks gets a barrier of its own, as before, so a wrong guess costs only time.
- **Rounds end in any order,** each once its own shards are confirmed. A lane that has none of them hears nothing.
- **A busy gateway asks two replicas of three,** and prefers itself and nodes that it asks anyway. It asks the third when the round is 10 ms late. After a round it leaves a millisecond for each peer that it has asked, so it never asks over 1,000 a second in a lane.
- **Rounds that no one waits for still ride with other traffic:** those of standbys, of idle resting devices whose turn has come, and of renewed cursors. So do all rounds above 500 returns a second on a node, since a storm is bound by CPU.
- **Every peer is still asked once a second** while there are rounds, since its answers show whether its link is far behind.

No frame changed, so it needs no version's gate.

## The figures

`workloads/returns.toml` has twelve nodes with the full size's returns for each, on ten cores of their own. The machine's other cores were full, and CPU differs by a tenth between runs of one build. The builds took turns, and all runs were valid, with no violation.

| Build | A return: p50, ms | p99, ms | Messages: p99.9, ms | Nodes' cores |
|---|---|---|---|---|
| Before | 53.5; 53.7; 53.3 | 106; 107; 105 | 47; 48; 49 | 4.15; 4.10; 4.01 |
| Few nodes asked, and the third replica lazily (`a719cd90`) | 3.6; 2.9 | 10.8; 9.8 | 8.9; 7.4 | 4.90; 4.42 |
| The third only when late (`ea87f494`, `e454bd09`) | 3.3; 3.4 | 10.4; 10.5 | 10; 67 | 4.72; 4.73 |

**A return is fifteen times as quick, and costs about 0.6 ms more CPU.** That would be 2 cores at the full size. Messages gain too, since some are sent by a device that has just come.
We expected the last row to save a quarter of that CPU, and it shows no saving. It stays because it asks the third replica at once when that is needed, where a lazy question takes up to 50 ms. These machines have no stalls to show that.

## What stands in the way of less CPU

The added CPU is lanes' turns. Each question and each answer wakes a lane, and a profile has no function above 3%.

A storm is as before. One of 8,257 devices on three nodes of one core each ended in 0.92 s. Over the next 11 s, with their standbys, a device had cost about 1.1 ms: 560 µs for two handshakes, of which a third is the key exchange, 106 µs for two signatures, and 430 µs that is flat.
Checking sign-ins' signatures in batches would save about 4% of a return, and was not built. Only fewer or cheaper handshakes would halve a storm.

## Tests

`a_return_waits_for_no_node_that_holds_none_of_its_shards_and_for_no_third_replica` was written with the change, and not run without it. A quarter of the seeded stories of returns now have gateways that are busy but have no crowd.
