# A thin link left a device ever further behind, and current

**Found by** a model that tested delivery, with `thin_link_leaves_a_late_device_current`.

**Cause.** A shard counted as heard while the node followed its leader, however old the frames were.

**Fix.** Once an app's device has connected to a node, each lane there begins a ReadIndex batch at least every 2 s, which costs two small messages for each peer, which ride with other traffic. The answers queue behind the feed. A shard is silent once its source has taken 6 s to answer a batch, until an answer comes in time. The shards' leases were not used for this, since they lapse whenever a distant or slow node misses a batch. At first every node asked so from its start. That failed two seeded tests of the simulator, one by a millisecond of p99, and neither was traced. So a node with only the library's devices asks only for their calls. The link is not closed, and the device does not move.

**Test.** `a_source_is_late_for_as_long_as_its_answers_are_and_no_longer`. It was written with the fix, and the script showed the failure.
