# A repeated `node join --backup` refused the data that it had loaded

**Found by** a model that tested restores.

**How it showed.** After a kill between the load and the writing of `node.toml`, the repeat asked for an empty data
folder.

**Cause.** Without `node.toml`, nothing said whose the loaded data was.

**Fix.** The load notes its backup, era and node in the data folder. A repeat accepts a finished load with the same
note, if it has never been in a cluster.

**Test.** `a_join_that_was_killed_after_loading_takes_only_its_own_data`, in `crates/admin/src/commands/join/tests.rs`.

**Cost.** One small file.
