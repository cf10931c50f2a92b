# A node whose path to the bucket hung kept its senders

**Found by** a model that tested [the fix for a node that the bucket refuses](bug-0.4-node-without-the-bucket-keeps-its-senders.md).

**How it showed.** With one node's requests held up, every file that four of nine devices sent timed out.

**Cause.** A node waited 10 s for the bucket, which is as long as a device waits for the node. So no device heard of a failure.

**Fix.** Once a request has taken a second, the node asks the bucket for an object that is not there, and has a peer ask too. If the peer is answered promptly,
and the node is not within another second, its late requests fail, and devices leave it as they do one that is refused. They now count that second from their call, and not from its failure. A shorter limit on all requests would
have failed large pieces on a narrow link, and a store that is slow for everyone.

**Test.** `a_transfer_leaves_a_node_whose_path_to_the_bucket_hangs`, in the simulator.

**Cost.** While requests are late, each node tests its path up to twice a second. A device of 0.4.0 is told the cause, but stays with its node.

**A bug that the fix caused.** A model that tested it made a store 4 s late with half of all requests, and 2 of 28 sends were refused, since one late probe decided. A test now makes eight requests, and
any answer clears the path, whether to those or to a device's. `a_bucket_that_is_late_with_only_some_requests_is_waited_for` shows it.
