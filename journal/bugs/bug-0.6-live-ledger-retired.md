# The live ledger was retired, and went on being called whole

**Found by** models that tried leads and public reports, with `rehearsal_retires_the_live_ledger` and `retired_live_ledger_is_called_whole`. A later restore began a quarantine.

**Cause.** Commands compared the text of two addresses, and shards that serve never read the marks again.

**Fix.** Commands compare the ledgers' ids, and a second address of the live ledger is a move within its bucket. A rehearsal can't be told from a real restore, so its retirement first leaves a notice among each shard's claims. Every write lists those anyway, so the live cluster confirms nothing more and says so, at no further request.

**Test.** `the_live_ledger_is_known_at_another_address_and_its_backup_moves_with_one_word` and `a_shard_confirms_nothing_in_a_ledger_that_someone_else_retires`. They were written with the fix, and the scripts showed the failure.
