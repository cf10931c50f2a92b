# Retired shares took an account for good

**Found by** a model that checked a record of requests against the promises. A restore lost a replacement of the shares. The holder of the old ones recovered and replaced them before the owner connected.

**Cause.** Two replacements of one key void each other, so the store kept the one that came first.

**Fix.** After a restore from a single backup, a replacement is refused until [devices from before the restore have checked in](../decisions/roll-call-after-a-restore.md), or three days have passed. A recovery does not wait.

**Test.** `retired_shares_cannot_replace_themselves_before_their_lost_replacement_is_back`.

**Cost.** An owner who has lost every device can't replace leaked shares in those days, and is told so. [An earlier trial](bug-12-retired-shares-after-a-restore.md#what-was-tried) was undone for that reason, but it made every owner wait.
