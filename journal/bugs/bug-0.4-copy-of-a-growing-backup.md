# A growing backup that was copied as the manual said was no backup

**Found by** a model that tested backups.

**How it showed.** The copy lacked `log-0`, because the log had passed 256 MiB during the copying.

**Cause.** A follower deletes the files that only earlier cuts need, so no order of copying is safe.

**Fix.** `cluster copy-backup` copies what the manifest names. If a file goes meanwhile, it moves on to the later cut,
and keeps what it has. It writes the manifest last, and verifies the copy. Delaying the deletions would only have moved
the limit.

**Test.** `a_copy_moves_on_when_the_files_of_its_cut_are_deleted`, in `crates/admin/src/archive/tests.rs`, and
`a_followers_folder_is_copied_with_its_files`, in `crates/devcluster/tests/cluster/follower_folders.rs`.

**Cost.** One more command.
