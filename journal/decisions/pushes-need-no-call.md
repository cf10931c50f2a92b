# A push is printed with no call

## The problem

A block is a message in the account's chat with itself, and its push comes from another shard than the message that it is to hide. So since
[bug 27](../bugs/bug-27-old-block-list.md), `watch` asked that chat's shard for its head before it printed any batch. That put a round trip to the device and a read
barrier into every delivery, and the lab's figures left both out. At 10,000 sends a second and about 4.4 devices for each, it would be up to 44,000 such
reads a second, which is several for each append. That is arithmetic, not a measurement.

What must hold is this: once `block` has answered, no device prints what that account sends afterwards.

## Options

Only the last was built.

| Option | For each push | Why not |
|---|---|---|
| The node holds each push until a ReadIndex batch has ended | A round trip between nodes | It is exact and needs no clock. But every delivery would wait for a node that has just died. |
| Tell every shard of each block, and stamp pushes with that | A read for each reader | A block would then need every shard of the account to be up. |
| The device asks every half second | Nothing | Two million devices would make four million reads a second. |
| A flag in each push | A byte | Readers share one frame, and the flag differs by reader. |
| **A lease on each shard's feed, and the block waits it out** | Two comparisons | Chosen. Blocks are rare and pushes are not, so the block pays. |

## The rule

A ReadIndex batch already confirms all leaders with two messages for each pair of nodes, and a leader's summary follows its changes on their link. So when a batch
ends, the hub knows for each shard that it has passed on all that was saved before the batch began. That is a lease for 900 ms, and `block` waits 1 s.

A session that opens its own chat counts on the lease. Before a push that the lease does not cover, or after any push that may have been missed, the node sends
`LeaseLapsed`. The device then asks as before, which also starts the next lease. It asks too after a fetch or a reconnection, and on a cluster at version 5.

A node renews every 300 ms. Among 36 nodes that is about 230 small messages a second each way, whatever the traffic, and renewal stops five minutes after its last use.
A batch waits at most 400 ms for a dead node, so the other shards' leases outlast that.

## Wrong turns

- I first had a notice for "covered again" too. But a node puts notices ahead of pushes that wait for a slow line, so it could overtake a push that was not covered.
  Only bad news may overtake, so the device's own question is what renews its trust.
- Cores could read the follower's cursors directly, but those may be ahead of the changes in a core's mail. Leases travel in that mail.
- The steady clock is not enough, since it stops while a machine is suspended. The entry's own date must lie within the lease too.
- Every answer that is not known to be harmless makes the device ask again, and at first that took in "no such chat". So an account with no settings
  still asked for each push. The test of the client passed, and only the app in the simulator showed it.
- Delaying the answer to `SetStance` would also cover blocks by devices of 0.5.0. But every new device tells the cluster of each old block, and would wait a second for every 32.

## What the simulator shows

| Change | Result |
|---|---|
| None | Twenty messages cost no question, against 20 on a cluster at version 5. |
| Leases never lapse | A message is judged without a setting that was a second older. |
| Only the steady clock counts | The same, behind a suspended node. |
| `block` does not wait | `watch` prints a blocked account's message while one link is cut. |

## What it costs

`block` and `unblock` take a second longer on an account with several devices. A block by a device of 0.5.0, or one that an undoing puts back, is not waited out, so
it can be up to 900 ms late on a device whose node misses its push.

On real processes with receipts off, `watch` sent 100 packets for 100 messages in 0.5.0, and none now. The median from send to line was 7.1 ms and 7.5 ms, which shows nothing:
that was one run each over loopback, on a busy machine, and only the old program was a release build. The gain on a distant line, and in the nodes' CPU, has not been measured.
