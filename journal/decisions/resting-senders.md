# A resting device sends in two round trips

**The problem.** After a death, a device that [rests on its standby](takeover.md) signed in, opened the conversation to learn whether its key still held, and only then sent. At the full size these are over 1% of the sends in the worst 10 s, so they weigh on the main number.

**The design** (`43a8cf00`). The standby has signed in already, so its node takes a member's calls. The device sends `Open` just ahead of its new sign-in, and the two overlap. No node had to change, so it works on 0.6.0's too.

The check of the key is the same call with the same read barrier, made after the user's send. Its answer is kept until the device is online. It is dropped if the link changes, if it is a failure of any kind, or if the welcome takes 500 ms more, and the device then asks as before.
The lab's light device follows the same rules.

| Option | Verdict |
|---|---|
| `Open` behind the sign-in, in the same packet | The gateway holds every call until the sign-in is answered, so this saves only the device's own leg. Not built. |
| No `Open`, if the standby has passed over no news of keys | A marker that the dead node had held back could be minutes old by the time of the send. That weakens the check. Not built. |
| No sign-in before the send | The welcome tells of the account's own removals and of restores, and the client sends nothing without it. It would gain only where the sign-in is slower than `Open`. Not built. |

## The figures

`workloads/resting-senders.toml` ran on ten cores of their own, on a machine whose other cores were full. The builds took turns. All runs were valid, with no violation. A device's round trip is about 10 ms there, with the lab's timers.
The sends are those of 0.5 to 9 s after the kill, and the times are until saved, in ms.

| | Resting: sends | p50 | p90 | p99 | Others: p50 | Worst p99 of all, until shown |
|---|---|---|---|---|---|---|
| Before | 262; 196 | 33.5; 34.6 | 39; 70 | 57; 122 | 11.7; 11.4 | 63; 85 |
| After | 273; 187 | 24.2; 24.4 | 29; 30 | 35; 38 | 11.8; 11.7 | 30; 27 |

The later build also has [the new rounds](returns-ask-their-own-shards.md). A resting sender waits for no round, so the first columns are this change's. The last is both changes', since returning senders are in it.

**A wrong guess.** Our first workload had three nodes and few returns, and showed no gain at all: 24.3 ms before, and 24.7 and 25.0 after. A gateway that is not busy answers the sign-in and the question of what has changed together, and the device then needs no `Open`. Only a busy one made three calls.

**What it costs.** On a quiet gateway, the `Open` is one call more than before. If the standby's node has had a gap in a feed, the `Open` waits for a check of the role, and the sign-in behind it.

**Tests.** `a_resting_device_sends_in_two_round_trips` and `no_message_leaves_under_a_key_that_was_replaced_during_the_rest_or_a_slow_sign_in`. They were written with the change, and not run without it.
Reading it again, we found that a device which moved straight from a frozen node asked for the link that had gone, and so gained nothing. `a_sender_that_moves_straight_from_a_frozen_node_asks_ahead_too` came with that fix.
