# Going back to the old nodes used `seq`s again, or locked the cluster

**Found by** a model that tested the ledger, with `going_back_by_trust_disk_reuses_seqs` and `trust_disk_from_the_other_folder_locks_the_cluster`.

**Cause.** `trust-disk` took its era from the folder alone. And `restore` marked a follower's ledger as ended at once, while only its own folder knew that it was never founded.

**Fix.** `trust-disk` has a node look at the ledger first, takes its era above every claim, and refuses a ledger that it could not open. The mark is written at the founding, which also fails under a later claim. The list of unfounded eras is deleted. It costs that `cluster wait` must reach the follower's folder.

**Test.** `any_folder_can_go_back_before_a_restore_is_founded_and_that_ends_its_tokens`. It was written with the fix, and the scripts showed the failure.
