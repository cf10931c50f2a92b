# A restore from a bucket's other address gave up a whole ledger

**Found by** a model that tried public reports, with `restore_at_a_new_address_gives_up_the_ledger`.

**Cause.** The old address had to answer, although the bucket at hand had the ledger with the same id.

**Fix.** [The backup leads to its ledger](../decisions/finding-the-ledger.md). The known address is tried first, since another may lead to a replica that is behind.

**Test.** `a_ledger_is_found_by_its_id_when_its_address_is_gone`. It was written with the fix, and the script showed the failure.
