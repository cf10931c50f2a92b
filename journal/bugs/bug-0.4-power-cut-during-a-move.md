# A crash during a move stopped shards whose disks were all current

**Found by** a model that tested replication on unequal disks.

**How it showed.** After a power cut during a drain, some shards asked for `trust-disk`. With one replica, one kill was
enough.

**Cause.** The leaver retired as soon as its removal was committed. The others store that commit a write later, so they
restarted with the leaver as a voter that had no replica.

**Fix.** While its shard has no leader, a retired replica tells the others where its removal was committed. It uses the
question that already carries an asker's applied position, so no format changes. A leaver that only heard of its removal
from a peer names the entry by that peer's
date and last term. After a `trust-disk`, dates are no longer
indexes, so that path names none.

That alone did not help, because the leaver forgot its replica as soon as the shard was called whole. It now waits until
that has lasted 2 s, which is longer than a write may take on a disk that counts as working.

**Test.** `a_power_cut_just_after_a_replica_has_left_stops_no_shard`, in `crates/replica/tests/sim/identity/moves.rs`.

**Cost.** Two small messages a tick for each such shard, until it has a leader.
