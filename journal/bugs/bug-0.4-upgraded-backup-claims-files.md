# An upgraded backup claimed the bucket's files before it had them

**Found by** a model that tested the fixes for backups.

**How it showed.** A follower went on in a folder of 0.4.0. With 4 of 20 files copied, `verify` and `restore` approved it.

**Cause.** A run that skipped the bucket left a manifest that said no files were behind, and the next run believed it.

**Fix.** A run that skips files names no lists in the manifest. If the cluster has files, a run counts as the first
copying when the manifest names no lists, or when there is a bucket and the manifest is from before version 5. A new
field would have broken the manifest's checksum for 0.4.0.

**Test.** `a_run_inherits_no_files_from_one_that_may_have_skipped_them`, in `crates/admin/src/archive/tests.rs`.

**Cost.** Two sound folders look the same: one from before the cluster's first file, and one of a cluster with a bucket
that awaits `cluster upgrade`. From a run's first save until it has caught up, their restore needs `--give-up-files`.
