# The ledger's scrub retired a ledger that was still needed

**Found by** a model that tested restores. No release has this bug.

**How it showed.** On a forked cluster the scrub retired the only ledger that had a removal, and `trust-disk` let the removed device back. A superseded node retired the live cluster's ledger. A store that answered 404 for 12 s was enough.

**Cause.** The scrub replaced a damaged ledger without the checks of `cluster ledger`, which asks that every shard serves and that no later cluster has claimed it.

**Fix.** It only reports. Copying the checks lost: one node does not know how every shard stands, and can't tell a loss from a passing fault of the store.

**Cost.** An operator has to retire a damaged ledger and name it again.

**Test.** `a_ledger_that_has_lost_an_old_record_is_reported_and_left_to_the_operator`, which was not run without the fix.
