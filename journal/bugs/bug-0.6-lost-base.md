# One lost base let a removed device back in

**Found by** a model that tested the ledger, with `lost_base_readmits_a_removed_device`. A bucket lost the base that a shard had written after a power cut. A restore called the ledger whole, and a removed phone read on.

**Cause.** A reading took the highest base that was left, and never looked at the records under a later claim.

**Fix.** A reading lists the claims above that base. A record follows its base, so one under such a claim shows that the base has either just landed or been lost. It costs one listing, and one for each claim that has no base.

**Test.** `records_whose_base_is_lost_are_damage_and_a_claim_with_neither_is_not`. It was written with the fix, and the script showed the failure.
