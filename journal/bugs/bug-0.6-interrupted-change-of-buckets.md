# An interrupted change of buckets left history behind

**Found by** a model that tested buckets, with `interrupted_change_of_buckets_leaves_history_behind`. `status` exited 0 beside a backup that lacked every message.

**Cause.** History went on leaving for the old bucket while the command copied, and the rest was copied only at its end.

**Fix.** The command first gives every shard an endless wait, so one copying is enough. `status` exits 4 while that pause lasts, and whenever the nodes' backup is in another bucket than the history. The disks grow during the change.

**Test.** `history_that_is_paused_or_apart_from_the_backup_is_a_fault` has the status. The order of the steps has only the script.
