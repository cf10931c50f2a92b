# After a fork, backups skipped files for good

**Found by** a model that tested backups.

**How it showed.** A file was sent between a rollback and `trust-disk`. Later backups said `done` and passed `verify`,
but a restore lacked it.

**Cause.** The copier went on from a position of the lost history, and the new history had used lower positions again.

**Fix.** At a fork, the copier reads that shard's file log again. That alone would miss a rollback to between a cut and
the later copying of its files, so each run also checks that the log has the list's last piece at the list's position.
If not, it reads from the start, and skips the pieces that it has listed.

**Test.** `a_backup_takes_the_files_of_a_history_that_reused_its_positions`, in
`crates/devcluster/tests/cluster/file_backups.rs`.

**Cost.** One question for each shard at a start. A log that ends in an expiry is read again needlessly, at 64 files a
question.
