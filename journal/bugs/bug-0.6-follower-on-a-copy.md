# A follower that began on a copy never verified again

**Found by** a model that tested the operator's procedures, with `follower_on_a_copy_never_verifies`.

**Cause.** `verify` demanded every record that the backup had applied from the copy of the ledger too, which stands still.

**Fix.** In a folder on which a follower has run, only its own ledger owes those. A copy that `cluster backup` has extended without `--follow` still fails.

**Test.** `a_follower_that_began_on_a_copy_of_the_ledgers_folder_verifies`. It was written with the fix, and the script showed the failure.
