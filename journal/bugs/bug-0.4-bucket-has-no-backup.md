# Files in a bucket had no backup

**Found by** a model that listed the known limits which can lose saved data.

**How it showed.** Backups of a cluster with a bucket held no piece, so one damaged object lost a saved file for good.

**Cause.** The design took the store to be durable, and turned the copier and the sends' wait off.

**Fix.** A bucket's pieces are copied like any others, through the nodes. Sends wait for followers only from protocol
version 5, since a follower of 0.4.0 would never answer. `skip_backups` keeps the old way for a store with its own backups.

**Test.** `a_backup_brings_back_files_that_were_lost_with_their_bucket`, with Garage.

**Cost.** A backup grows by the bucket's size, and reads each object once. A file waits for a follower as it does on disks.
