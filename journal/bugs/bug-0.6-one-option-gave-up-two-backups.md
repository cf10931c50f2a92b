# `--give-up-messages` also gave up a later backup

**Found by** a model that tested backups.

**How it showed.** Passed for damaged old history, it let the new nodes replace a later backup in the ledger's bucket.

**Cause.** One option stood for two losses.

**Fix.** The second needs `--give-up-later-backup`, unless the restore is from that very bucket.

**Cost.** One more option.

**Test.** `a_folder_is_outrun_only_by_a_bucket_that_has_more_commands`
