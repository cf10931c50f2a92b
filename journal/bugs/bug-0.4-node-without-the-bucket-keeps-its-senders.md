# A node that couldn't use the bucket kept its senders

**Found by** a model that tested files from end to end.

**How it showed.** With one node of three refused by the store, `send --keep-trying` never ended.

**Cause.** The device repeated the call on the same connection.

**Fix.** A device leaves a node that has answered nothing else for a second. Falling back on the nodes' disks would also
serve devices of 0.4.0, but would save files where neither the bucket nor a backup has them.

**Test.** `a_transfer_leaves_a_node_that_cannot_use_the_bucket` in the simulator.

**Cost.** While the whole store is down, a device with a transfer reconnects at most once a second.
