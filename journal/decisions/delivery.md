# Getting a saved entry to the devices that are online

## The problem
A conversation's leader knows which accounts may read an entry. It does not know where their devices
are connected, and a push that is lost in a failover must not wait for the next reconnect: the last
message of a conversation leaves no gap to show that it is missing.

## Options
These were weighed on paper; only the last was built.

| Design | Cost at the target (36 nodes, 10,400 sends/s, 3,100 connects/s) | Why not |
|---|---|---|
| Send every entry to every node | 374,000 entry copies/s, for about 4.4 devices a send | Each node's load grows with the whole cluster's, so adding nodes adds no capacity. |
| Route through each reader's account leader | One more hop, and one more node whose death delays the push | The p99 through a node's death is the figure that matters most. |
| Each gateway subscribes to its users' conversations | A connect costs one subscription per conversation, and every failover must rebuild them all | A reconnect storm of 33,000/s becomes over half a million subscriptions a second. |
| **A presence table on every node** | 3,100 ten-byte notes/s into each node; tens of bytes per online account per node | Chosen. A new leader already holds it, so a failover rebuilds nothing. |

The table is keyed by the first eight bytes of the account id. A collision costs one needless copy to a
node, which delivers by the full id.

It has a limit that is known: every node holds every online account, so its memory does not shrink as
nodes are added. At 2 million accounts that is on the order of 150 MB a node (estimated, not measured).

## Races found while designing it
1. **Presence against the first question.** A device asks "what moved", and a message is saved a moment
   later by a leader that has not heard of the device. Presence travels on the same ordered link as the
   question, and before it, so a leader that answers has heard.
2. **A shard that is new to the account.** The question goes only to shards that the account is
   registered at. A first conversation in another shard can be saved before a slow link brings that
   leader the presence. Acknowledging presence from all nodes would close this, but one frozen node would
   then hold up every sign-in. Instead the registration itself is pushed from the account's shard, and
   the device asks again.
3. **Source A, then B, then A again.** A progress mark from the first stretch at A, sent before A knew of
   a device, could arrive in the second and move the cursor past an entry that was meant for that device.
   Each stretch has a number, and news from an earlier one is dropped.
4. **A gateway that restarts** numbers its questions from 1 again, and an answer meant for its earlier
   life could say "saved" for another entry. Answers are tied to the link that the question came on.

## A simplification
The first sketch had only leaders feed, and cleared subscriptions on losing leadership. Every replica
applies the same commands, so any replica can feed. The follower picks the leader because it is first
and because of race 1; the source needs no notion of leadership at all.

## A cut between two nodes
Chaos runs passed, but their tables showed messages that were saved at once during `cut-link` and shown 12 to 25 s later. A
sender whose node can't reach a leader is refused, and moves. A reader is told nothing: its node only followed leaders, so it
had no source until the link came back.

A node that hears no leader for a shard now follows another replica, which is up to 100 ms behind. Race 1 does not
arise, since no question is answered without the leader. Forwarding calls through a third node would also spare senders their
move of 1 to 3 s. It was not built, because a send that is in doubt would then depend on two links.

The first version of the test failed with the fix too. A device whose standby lies across the cut is told that its
own node is silent, moves there, and must move again. That also takes a few seconds, and was left.
