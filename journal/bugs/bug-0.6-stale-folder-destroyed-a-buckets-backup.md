# A restore from an outdated folder destroyed the bucket's backup

- **Found by:** a model that tested the ledger.
- **How it showed:** The new nodes backed up to the ledger's bucket, and their heads outranked those with 20 later messages.
- **Cause:** No one compared the source with the backup beside the ledger.
- **Fix:** `restore` refuses without `--give-up-messages` if that backup is further in some shard. Two backups that end within 3 s of each other count as alike, so that a live follower beside a bucket still restores.
- **Cost:** About six requests for each shard.
- **Test:** `an_outdated_copy_is_known_by_the_bucket_that_has_more`. It was written after the fix, and was not run on the old code. The finder's script failed before, and holds now.
