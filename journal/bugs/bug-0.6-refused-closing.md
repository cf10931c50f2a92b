# A refused closing took effect at a later `trust-disk`

**Found by** a model that tested the ledger, with `refused_closing_takes_effect_at_trust_disk`.

**Cause.** The folder noted the decision before it told the cluster, and every recovery repeats what the folder has.

**Fix.** The folder notes a decision only once the cluster holds it.

**Test.** `a_closing_that_was_refused_does_not_take_effect_at_a_recovery`. It was written with the fix, and the script showed the failure.
