# Backlogs on a dead shard held back other senders

**Found by** a model that tested the gateway.

**How it showed.** With three deep backlogs on a dead shard, `watch` showed none of 300 messages in a healthy group.

**Cause.** Reads that had failed kept their places among the twelve that a device shares out.

**Fix.** A read that fails gives its place back. Its conversation then asks for one place at a time, after those that have failed less.

**Test.** `backlogs_that_cannot_be_read_keep_no_room_from_another`.

**Cost.** Up to three pages that followed a failed one are fetched again.
