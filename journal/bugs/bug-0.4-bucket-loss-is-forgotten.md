# A restart forgot a loss in the bucket

**Found by** a model that tested files from end to end.

**How it showed.** `status` exited 4 for a lost object, and 0 after a rolling restart.

**Cause.** Lost pieces were known only in memory, and with a bucket nothing looked for them again.

**Fix.** Homes follow the file log and scrub with a bucket too. Saved progress is held back to the first lost piece, so
a restarted node is short until it has looked there again. A stored list of lost names could outlive the upload that it
names, whereas the log is always current.

**Test.** `a_loss_in_the_bucket_is_still_counted_after_a_restart` in the simulator.

**Cost.** While a piece stays lost, each start checks the names of its shard's later pieces.
