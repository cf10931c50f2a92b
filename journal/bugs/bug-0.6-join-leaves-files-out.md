# `node join` left out files that its copy of the backup had lost

**Found by** a model that fixed the restore, by reading. `restore` checks the original folder, and each node loads a copy.

**Cause.** A node could not know whether the operator had given files up, so it always went on, with a remark.

**Fix.** The token says whether every file was there, and the node then fails for a piece that is not.

**Test.** `a_node_refuses_a_copy_of_the_backup_that_has_lost_a_file`. It was written with the fix.
