# `verify` understated how far back files were missing

**Found by** a model that tested backups.

**How it showed.** A follower had been frozen, and was catching up. `verify` said `files_behind_s: 0`, while files from
21 s before were missing.

**Cause.** The backlog was dated by when the follower learned of it.

**Fix.** After a gap between whole cuts, the manifest keeps the time up to which it had all files, until that backlog is
copied.

**Test.** `verify_dates_missing_files_from_before_a_followers_pause`, in
`crates/devcluster/tests/cluster/file_backups.rs`.

**Cost.** None.
