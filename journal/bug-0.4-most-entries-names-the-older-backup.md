# After `trust-disk`, the backup with the most entries was the older one

**Found by** a model that tested the operator's tools.

**How it showed.** A dead follower's folder had 145 entries. The current one, with a later removal, had 20.

**Cause.** Positions in the logs go back at `trust-disk`, and `verify` printed nothing else that orders folders.

**Fix.** `verify` prints the `era`, which is compared first. Adding it into `entries` would have made that count untrue.

**Test.** `a_folder_from_after_trust_disk_has_the_higher_era_although_it_has_fewer_entries`.

**Cost.** None.

**What is left.** A follower notes an era when it hears of it. So `before-fork-TIME`, or a folder whose follower ended just then, can show the new era with a cut from before.
