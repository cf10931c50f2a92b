# A follower could not restart once its first nodes had been replaced

**Found by** a model that tested backups.

**How it showed.** With its own copy of the operator's folder, it kept up while every node was replaced. Each later
start said that no node answers.

**Cause.** It kept the nodes that it learned of only in memory.

**Fix.** Each second, a thread compares those with the folder, and updates the folder as `status` does. A folder that
can't be written still learns nothing.

**Test.** `a_follower_keeps_its_own_operators_folder_up_to_date`, in
`crates/devcluster/tests/cluster/follower_folders.rs`.

**Cost.** One small read a second.
