# A restore during a ledger's move readmitted a device

**Found by** a model that tried leads, with `restore_during_a_ledger_move_readmits_a_device`. Both buckets were sound, and the old one had the removal.

**Cause.** A move retired the old ledger at once, and a restore read only the new one.

**Fix.** While the new ledger is not whole, a restore seals both, and replays the old one first in each shard that had not left it. It still begins a quarantine, since a shard applies changes unrecorded for a moment between the two. Those are never confirmed before the new ledger has them.

**Test.** `a_removal_outlasts_a_restore_while_the_ledger_moves`. It was written with the fix, and the script showed the failure.
