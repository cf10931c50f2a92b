# A restore from another operator's folder skipped the ledger

**Found by** models that tested operators and the ledger, with `named_operators_restore_skips_the_ledger` and `followers_own_operator_restores_without_the_ledger`. `restore` exited 0 beside a whole ledger in a bucket, and a removed phone read on.

**Cause.** It looked only in stores to which the folder had keys, and took no key for no ledger.

**Fix.** [The backup leads to its ledger](../decisions/finding-the-ledger.md). A bucket that can't be opened is an error that asks for its key. It costs one more reading of the first shard.

**Test.** `a_folder_that_knows_nothing_of_the_ledger_asks_for_its_key_and_then_uses_it`. It was written with the fix, and the script showed the failure.
