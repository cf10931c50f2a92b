# An operator's folder decided which backups fit a ledger

**Found by** a model that tested the operator's procedures, with `old_ledger_undoes_a_removal_that_the_backup_has`, `late_folder_skips_a_whole_ledger` and `deleted_old_bucket_blocks_the_new_ledger`. A folder that had been away replayed an outdated ledger, skipped a whole one, or waited for one that was deleted.

**Cause.** The folder's last word named the ledger, and the era in which the folder had heard of that stood for its beginning.

**Fix.** [The later of the backup's word and the folder's counts](../decisions/finding-the-ledger.md), and the ledger's own claims say in which eras it was used.

**Test.** `a_folder_that_first_meets_the_cluster_after_a_restore_uses_the_ledger_for_an_earlier_backup` and `a_ledger_is_not_replayed_over_a_backup_of_a_cluster_that_was_restored_without_it`. They were written with the fix, and the scripts showed the failure.
