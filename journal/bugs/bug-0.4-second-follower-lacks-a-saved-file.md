# The faster of two followers spoke for both

**Found by** a model that tested backups.

**How it showed.** A file was saved once either follower had it, and a restore from the other lost it. Also, a follower
on a new folder inherited the old one's "caught up", so that sends failed throughout its first copy.

**Cause.** A shard kept one position and one flag for all followers.

**Fix.** From version 5, a shard keeps both for each run of a follower. The gateway knows from markers which runs are
alive, and waits for each. A new run starts with no credit, whatever its folder held or was said to hold. We considered
carrying the positions in markers, which needs no new version, but every node passes each marker to every other, and
there can be 4,096 shards.

**Test.** `a_shard_refuses_a_file_until_every_running_follower_has_it` and
`a_follower_that_has_stopped_or_is_new_holds_a_file_only_for_a_while`, in `crates/sim/tests/cluster/file_holds.rs`.

**Cost.** A file waits for the slowest follower, and for up to 8 s after any of them dies.

**Afterwards,** a model that tested this fix saw sends still fail beside a new follower. The gateway counted 200 ms for each
cut that it awaited, so its 8 s lasted 13. It now reads its clock, as `slow_cuts_do_not_stretch_the_wait_for_a_follower` checks.
