# A ledger that was away at the founding passed for whole

A model that tested the fixes to backups found it, with `found_without_the_folder_leaves_its_ledger_whole`. After `cluster wait --found`, a second operator restored the old folder with no quarantine, and a removed phone read again.

**Cause.** The ledger had no mark of its end, and counted as left only once an era above its last claim had been met. The restore's own era had made that claim.

**Fix.** No restored cluster goes on with a ledger in a follower's folder. So that is left as soon as a cluster of the claiming era is known to have been founded. A folder that has not met that cluster still can't know. It costs nothing.

**Test.** `a_ledger_that_was_away_at_the_founding_is_left_for_a_folder_that_has_met_the_new_nodes`. It was not run on the old code.
