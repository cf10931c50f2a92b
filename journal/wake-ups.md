# Waking a sleeping phone

A phone's device stops two seconds after its app is hidden, so its owner heard of no message, and of no thief, until they opened it.
[The manual](../docs/wake-ups.md) says what happens now.

## Who decides

Subscriptions are in the account's shard, since that is where a removal is ordered. The step that removes a device deletes its subscription, and marks an alert for the others.
The conversation's leader passes new messages to the leaders of the readers' shards every 100 ms, in frames that wait for other traffic. Each of those asks its own shard about the accounts that are due, at most every 400 ms.

| Question | Weighed | Chosen, and why |
|---|---|---|
| Where mutes are | Beside blocks, in the conversation's shard | In the account's shard, as one list under a turn. One call then undoes all that a thief has muted. |
| When a message is judged | As it arrives | When a wake-up is due. That saves the reads during a gap, and a mute or a removal also holds for what was waiting. |
| How the shard is read | From the leader's memory | Behind a read barrier. A deposed leader would hand a barred device a message that it has the key for. |
| Who knows of connections | Every node, as for accounts | The leader asks the gateways, and only if its shard has a subscriber. A cluster with none does no new work. |
| What a late wake-up carries | The latest message | Only its conversation. The message may have been deleted, which nodes can't see, and 15 minutes of them would take memory. |
| What lasts through a crash | Everything, at a write for each wake-up | Only alerts. |
| An alert for the removed device | It would tell an owner whose phone a thief has removed | None, since wake-ups are to stop with the removal. It would also tell a thief when to answer. |
| Where previews' keys are | IndexedDB | A file. Chromium's databases [keep what is deleted](model-review-phones.md#notifications-that-outlast-the-device). |

## What went wrong

- The first relay sent each message once. In the simulator, one of ten failovers lost the wake-up, which had gone to a leader that was already cut off. A new leader is now told the last 1.5 s again, so a wake-up can come twice.
- On real processes, a message right after a shard's first subscription woke no one. The leader announced itself only at its next sweep. It now does so as it applies the subscription.
- With 2 s as the limit for carrying a message, one that came just as the app closed had no preview. The limit is now 3 s.
- Nodes can't tell a sleeping phone from an idle one for two minutes, and pings don't reach the core. Acknowledging each push would cost a call for each message.
  So a closing connection wakes for what came after its last call, which can repeat a message that was received and not read.

Chromium subscribes only with its maker's service, so its test stands in for `subscribe`, and decrypts with Node's own primitives. Firefox can be pointed at a stub, and does both itself.
