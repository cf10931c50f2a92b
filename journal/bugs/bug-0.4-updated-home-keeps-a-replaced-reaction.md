# An updated home kept a reaction that had been replaced

**Found by** a model that tested the clients.

**How it showed.** A reaction was changed while a member was out of a group. If the returned member's device, or the device that
added him, had read the group under 0.4.0, he saw the old reaction even after the update.

**Cause.** Version 0.4.0 neither kept reactions for absent members nor took those that were passed on. The look for what an
earlier version had read left reactions out, and 0.4.0 had already marked it as done.

**Fix.** The mark has moved to another table, so each group is looked at once more, at the first opening. Its log is read again
if someone has missed an edit, a deletion or a reaction, or if this account has left and returned.

**Test.** `a_reaction_that_every_member_read_under_0_4_0_is_passed_on`, in `crates/sim/tests/chats/missed.rs`. The returned
member's side was checked with the finder's script and the released program.

**Cost.** Such groups are read once more after the update. That was not benchmarked.
