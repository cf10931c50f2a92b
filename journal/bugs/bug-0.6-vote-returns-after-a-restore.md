# A device that had long been removed could vote again after a restore

**Found by** a model that tested the ledger, by hand. It took an older backup and a whole ledger.

**Cause.** A dispute's row is not written when it runs out. A restore judged that by the shard's time, which the backup had and the ledger lacked, and gave the dispute three days more.

**Fix.** While any dispute is open, a shard tells the ledger its time each hour, and when the last one ends. It costs at most 24 records a day for each shard, from version 7. In a shard with other disputes, one that ended within an hour of the loss still opens again.

**Test.** `the_ledger_shows_that_a_devices_three_days_were_over_although_the_backup_is_older`. It was written with the fix.
