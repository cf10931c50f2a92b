# A stale mirror passed for the live ledger

A model that tested the fixes to backups found it, with `mirror_passes_for_the_live_ledger`. The real bucket answered 503, and a restore from last night's mirror began no quarantine, so a removed phone read again.

**Cause.** To find a bucket at a new address, a restore took any store at hand that had the ledger's id, if the known address failed. A mirror has that id too.

**Fix.** Another address counts only if `--ledger` names it, and the refusal says so. Falling back only when nothing listens at the known address lost, since a store that is down looks the same.

**Cost.** A restore from the same bucket at a new address needs `--ledger`. So `restore_at_a_new_address_gives_up_the_ledger`, which passes no option, fails until it follows the refusal's advice.

**Test.** `a_bucket_at_another_address_passes_for_the_ledgers_only_on_the_operators_word`. It was not run on the old code.
