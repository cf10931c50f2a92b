# A folder that kept up was called outrun, and a stale one was not

A model that tested the fixes to backups found it, with `current_folder_is_called_outrun` and `stale_folder_passes_the_guard_after_restarts`. A plain restore was refused after 200 texts. After a few restarts, a stale folder passed, and the bucket lost its later texts.

**Cause.** The new guard compared a folder's log indexes with the bucket's counts of commands. An entry can hold many commands, or none. By reading, it also took the era of a restore that was only noted in the folder for one that the folder holds.

**Fix.** It compares counts of commands, in the era that the folder holds. A copy from before shards had trails counts as having none. It costs nothing.

**Test.** `a_folder_is_outrun_only_by_a_bucket_that_has_more_commands`. It was not run on the old code.
