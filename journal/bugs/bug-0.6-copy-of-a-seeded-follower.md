# The copy of a follower that began on a copy was not whole

A model that tested the fixes to backups found it, with `copy_of_a_seeded_follower_is_not_whole`.

**Cause.** Such a follower's folder has a copy of the ledger that stands still. `verify` knows that by the original beside it, and a copy of the folder has no original.

**Fix.** `copy-backup` leaves that outrun ledger out, but for its lines of the audit log. No restore replays a copy of a ledger, so it costs nothing. A copy that a single backup has extended still fails `verify`.

**Test.** `a_follower_that_began_on_a_copy_of_the_ledgers_folder_verifies`. Its new step was not run on the old code.
