# A cluster whose disks filled one after another took no new node

**Found by** a model that tested replication on small disks.

**How it showed.** Four disks filled in turn under load, and `cluster token` then said that the nodes that keep the map
did not answer.

**Cause.** A full disk took up to 4 MiB of entries that a shard could not commit without. Once a second replica filled,
the first was sent its whole backlog, which spent that allowance. The map had no other.

**Fix.** The allowance is a third of the reserve. A backlog stops at 3 MiB of it, and commands that were under way at
4 MiB. The rest is only for the map, changes of members, and a new leader's first entry.

**Test.** `disks_that_fill_in_turn_under_a_long_backlog_take_a_new_node`, in `crates/replica/tests/sim/full.rs`.

**Cost.** A full replica catches up by 3 MiB where it did by 4 MiB. While it lacks more, its leader keeps offering it the next entries.
