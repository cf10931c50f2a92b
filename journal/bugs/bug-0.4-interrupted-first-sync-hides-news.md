# An interrupted first sync hid all mail since the link

**Found by** a model that checked a record of requests against every promise, and by one that tested accounts.

**How it showed.** After a kill or a full disk in a linked device's first command, none of 20 new messages was ever printed, and `sync` exited 0.

**Cause.** `Db::commit` wrote the vault and then the cache. Joining puts "member" in the first and the end of history in the second, and a member without the second was taken for a rebuilt cache.

**Fix.** [The two files commit as one](../decisions/one-commit-for-two-files.md), which also says what that costs.

**Tests.** `an_interrupted_first_sync_announces_all_mail_since_the_link` stops the device at every commit. `a_transaction_over_both_spaces_is_whole_wherever_the_disk_fills` checks the storage alone.
