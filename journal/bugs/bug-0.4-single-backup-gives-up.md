# A single backup gave up when one node died during a long copy

**Found by** a model that tested backups.

**How it showed.** A node was killed more than 30 s into the last copy, and the backup exited 1 at once.

**Cause.** The time that a copy ran counted as time without progress once the copy had failed.

**Fix.** A node's first failed copy since the last progress starts the wait again. Counting each chunk as progress would
have let a copy that always fails midway go on for ever.

**Test.** `each_nodes_first_failed_copy_renews_the_wait`, in `crates/admin/src/operator/headway.rs`.

**Cost.** A hopeless backup may take longer to say so.
