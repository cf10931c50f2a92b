# Replacing one dead node filled every other disk

**Found by** a model that tested replication on small disks.

**How it showed.** One node of four was given up. Rebuilding its replicas took the other three past their reserves, and
every chat refused sends, although all had served while that node was merely dead.

**Cause.** A node took any copy unless its disk was full already, and then kept the unfinished copies that had filled it.

**Fix.** Each part of a copy names the shard's size, in an optional field. The offer can't, since it is made on a thread
that reads no disk. The receiver goes on only while the rest of all its copies fits, with a margin for live commands.
Otherwise it erases the copy, remembers its size, refuses offers until that fits, and says so in `cluster status`. It
checks at every part, so a sender of 0.4.0, which names no size, can't fill it either. Unfinished copies are also erased
when anything else takes the room. A sender offers refused shards last, so that they can't use up its four places.

The first version erased a copy without telling its sender. If that sender was waiting for an answer, it sent the shard to
no other node until its patience ran out. `of_five_replicas_a_second_is_rebuilt_whenever_the_first_ones_node_fails` caught
that. Dropping a copy now always refuses it, in one place.

**Test.** `replicas_that_do_not_fit_are_rebuilt_only_once_there_is_room`, in `crates/replica/tests/sim/full.rs`.

**Cost.** A shard stays short of a replica until there is room. The map does not look for a node that has more. A node with
under 32 MiB free, beyond what it has yet to flush, takes only copies that a shard can't save without. A disk that is full
for a moment loses the progress of its copies.
