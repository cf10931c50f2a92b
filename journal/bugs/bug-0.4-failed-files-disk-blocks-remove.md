# `cluster remove` hung on a failed disk of files

**Found by** a model that tested files from end to end.

**How it showed.** One node's `files/` turned read-only. The others had every piece, yet the removal never ended.

**Cause.** A hand-over ends only once it has deleted its copies, and its errors were dropped.

**Fix.** A node reports its disk's error or time-out. `remove` then treats it as a silent node, which may go once a home
that stays vouches for each shard.

**Test.** `a_node_says_that_its_disk_holds_up_a_hand_over` in the simulator, and
`a_node_whose_disk_of_files_fails_may_go_as_a_silent_one_may` in `admin/src/operator/holdings.rs`.

**Cost.** None.
