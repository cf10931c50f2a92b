# `restore` approved a backup that lacked its files

**Found by** models that tested files and the operator's tools.

**How it showed.** `cluster restore` exited 0 on a copy of a backup that had no pieces, although the manual says that it
checks all that nodes will read.

**Cause.** It checked only the shards' copies and the log.

**Fix.** It makes the same check of pieces as `verify`. One bad file must not stand between an operator and all the
rest, so `--give-up-files` goes on.

**Test.** `a_restore_leaves_files_out_only_if_they_are_given_up`, in `crates/devcluster/tests/cluster/file_backups.rs`.

**Cost.** `restore` reads every piece once.
