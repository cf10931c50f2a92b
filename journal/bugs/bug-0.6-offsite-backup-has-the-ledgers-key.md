# An offsite bucket could not be restored with the ledger

A model that tested the fixes to backups found it, with `offsite_bucket_cannot_be_given_the_ledgers_key`. `--credentials` takes one key, and the operator's folder had neither bucket's.

**Cause.** The backup has the ledger's recorded key, but a restore learnt that only after it had looked for the ledger.

**Fix.** It learns the backup's recorded keys first. That costs one more reading of the audit log.

**Test.** `a_folder_that_knows_nothing_of_the_ledger_takes_its_key_from_the_backup`. Two tests that need a folder with no key now delete the backup's audit log first. One of them had asserted that this restore is refused.
