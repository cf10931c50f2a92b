# A copy of a backup forgot all revocations

- **Found by:** a model that tested operators' procedures.
- **How it showed:** After a restore from the copy, the revoked operator was back and the audit log was gone.
- **Cause:** Only a single backup to a folder, and the ledger, had the log. A restore read no log from objects in a folder.
- **Fix:** Every copy gets the log before its cut is saved, a follower keeps it, and a restore reads it from either kind of backup.
- **Cost:** A follower asks one node for the log's digests each second. A copy to a bucket writes an object for each line.
- **Test:** `a_copy_of_a_backup_has_its_revocations_and_acts`, `a_follower_that_is_not_the_ledger_keeps_revocations_and_acts`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
