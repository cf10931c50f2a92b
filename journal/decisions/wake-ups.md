# Waking a sleeping phone

A phone's device stops two seconds after its app is hidden, so its owner heard of no message, and of no thief, until they opened it.
[The manual](../../docs/phones.md#notifications) says what happens now.

## Who decides

Subscriptions are in the account's shard, since that is where a removal is ordered. The step that removes a device marks an alert for all, and the removed one's subscription ends with that alert.
The conversation's leader passes new messages to the leaders of the readers' shards every 100 ms, in frames that wait for other traffic. Each of those asks its own shard about the accounts that are due, at most every 400 ms.

| Question | Weighed | Chosen, and why |
|---|---|---|
| Where mutes are | Beside blocks, in the conversation's shard | In the account's shard, as one list under a turn. One call then undoes all that a thief has muted. |
| When a message is judged | As it arrives | When a wake-up is due. That saves the reads during a gap, and a mute or a removal also holds for what was waiting. |
| How the shard is read | From the leader's memory | Behind a read barrier. A deposed leader would hand a barred device a message that it has the key for. |
| Who knows of connections | Every node, as for accounts | The leader asks the gateways, and only if its shard has a subscriber. A cluster with none does no new work. |
| What a late wake-up carries | The latest message | Only its conversation. The message may have been deleted, which nodes can't see, and 15 minutes of them would take memory. |
| What lasts through a crash | Everything, at a write for each wake-up | Only alerts. |
| An alert for the removed device | At first none, since it would tell a thief when to answer | One, since it tells an owner whose phone a thief has removed. [The model review](../bugs/model-review-wake-ups.md) has the reasons. |
| Where previews' keys are | IndexedDB | A file. Chromium's databases [keep what is deleted](../bugs/model-review-phones.md#notifications-that-outlast-the-device). |

## Speed and cost

The goal is a p99 under 2 s for a quiet device's first wake-up, for under 10% more CPU at the peak. These are two runs of
`lanternpost-lab run workloads/mix.toml --real-share 0.01 --wakeups 1` at `115d4521`, with three nodes on a busy machine. That is a quarter of the peak.

| Run | Samples | p50 | p99 |
|---|---|---|---|
| Under a profiler; void, since the generator lagged | 1,017 | 315 ms | 9.7 s |
| Valid | 767 | 280 ms | 503 ms |

The second run had two samples over 1 s. Both devices had been online for under 4 ms, too briefly to sign in, so their gaps were still running.
The lab now leaves out stays under a second. The first run's slow samples were not looked at, and we only suppose that they had the same cause.

In the first run, at 900 wake-ups a second, the thread that posts took 2.5% of the nodes' CPU, or 95 µs for each, and the deciding functions about 0.5%.
That leaves out the shards' reads and the frames between nodes, and the stub needs no TLS.

At `bcf9716a` we compared `--wakeups 0` with 1 at the whole peak, in turns, on a 32-vCPU machine that ran nothing else. The workload was the first two phases of `light-peak.toml`, on six nodes.
Each cell gives the run without wake-ups, and then the one with them. No run had a violation.

| Pair | Seconds that the vCPUs waited for their host | CPU a message, µs | Messages' p99 in the worst 10 s | Wake-ups a second | Their p50 and p99 |
|---|---|---|---|---|---|
| Void | 655; 390 | 1,569; 1,724 | 7.6 s; 11.7 s | 2,861 | 339 ms and 4.1 s |
| Void | 433; 325 | 1,439; 1,778 | 3.5 s; 12.3 s | 3,732 | 475 ms, and over 1% had not come when the device returned or the run ended |
| Valid | 1; 2 | 1,415; 1,493 | 55 ms; 97 ms | 2,495 | 290 and 548 ms, of 779 |

So wake-ups cost 5.5% where the nodes had room, which is nearly twice what the profile had shown. One pair can't say whether they also caused the longer tail. In both overloaded pairs fewer sends were saved with
wake-ups, although the host withheld less. Only their posting gives way to other work, and shedding the rest was not tried.
These 20,000 users get many messages each, so most are coalesced. Two million would be woken more often for the same traffic, and a real push service needs TLS.

`web-push-native` took 193 µs to encrypt a wake-up. `ring` takes 44 µs for the key agreement, which is nearly all of the work, so nodes compose RFC 8291 from that.
The library checks the result in a test, and decrypts on the command line.

## What went wrong

- The first relay sent each message once. In the simulator, one of ten failovers lost the wake-up, which had gone to a leader that was already cut off. A new leader is now told the last 1.5 s again, so a wake-up can come twice.
- On real processes, a message right after a shard's first subscription woke no one. The leader announced itself only at its next sweep. It now does so as it applies the subscription.
- With 2 s as the limit for carrying a message, one that came just as the app closed had no preview. The limit is now 3 s.
- Nodes can't tell a sleeping phone from an idle one for two minutes, and pings don't reach the core. Acknowledging each push would cost a call for each message.
  So a closing connection wakes for what came after its last call, which can repeat a message that was received and not read.

Chromium subscribes only with its maker's service, so its test stands in for `subscribe`, and decrypts with Node's own primitives. Firefox can be pointed at a stub, and does both itself.
