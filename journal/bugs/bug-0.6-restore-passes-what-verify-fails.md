# A restore gave up files and old history unasked

**Found by** a model that tested buckets, with `restore_from_a_bucket_leaves_out_files_unasked`, and a model that tried leads, with `restore_passes_a_backup_without_its_old_history`. Both restores exited 0, and the data was gone.

**Cause.** `restore` had checks of its own, which read only a bucket's links.

**Fix.** It goes by [the one reading](../decisions/one-reading-of-a-backup.md). A restore from a bucket now takes as long as `verify` before it begins.

**Test.** `a_backup_of_objects_is_restored_only_whole_or_on_request`. It was written with the fix, and the script showed the failure.
