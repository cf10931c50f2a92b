# A new cluster had no backup, so old disks lost a message and a removal

**Found by** a model that read the known issues, with `old_disks_lose_a_message_and_a_removal`. Every machine rebooted onto a snapshot. The cluster served a removed tablet, and a saved message was gone.

**Cause.** Only something outside the nodes can show that all their disks are old, and by default there was nothing.

**Fix.** [A new cluster takes no sign-up before its first backup](../decisions/no-sign-up-before-a-backup.md). It costs a step, which `cluster init --without-ledger` declines.

**Test.** `a_new_cluster_takes_sign_ups_once_it_has_had_a_backup_and_for_good`. It was written with the fix, and the script showed the failure.
