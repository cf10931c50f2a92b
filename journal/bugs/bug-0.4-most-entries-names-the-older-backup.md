# After `trust-disk`, the backup with the most entries was the older one

**Found by** a model that tested the operator's tools.

**How it showed.** A dead follower's folder had 145 entries. The current one, with a later removal, had 20.

**Cause.** Positions in the logs go back at `trust-disk`, and `verify` printed nothing else that orders folders.

**Fix.** `verify` prints the `era`, which is compared first. Adding it into `entries` would have made that count untrue.

**Test.** `a_folder_from_after_trust_disk_has_the_higher_era_although_it_has_fewer_entries`.

**Cost.** None.

**A second form.** A follower notes an era when it hears of it, so `before-fork-TIME` showed the new era with a cut from before. The era is now read from the terms at which the cut ends (`a_cut_that_the_cluster_has_gone_on_from_begins_a_quarantine_and_keeps_its_era`).
