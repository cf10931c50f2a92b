# A ledger that had gone back passed for whole

**Found by** a model that tried leads, with `ledger_that_went_back_readmits_a_removed_device`. The follower's disk was put back, and a restore readmitted a phone with no quarantine.

**Cause.** Nothing in a ledger shows that its last records are gone, and nothing outside it kept a position.

**Fix.** Leaders report the place after their last record, and every status notes that in the operator's folder. `restore` and `trust-disk` refuse a ledger that does not reach those places. A change after the folder's last status is not covered.

**Test.** `a_ledger_that_has_gone_back_is_refused_by_a_folder_that_has_seen_more`. It was written with the fix, and the script showed the failure.
