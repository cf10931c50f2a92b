# One frozen node failed file sends while a backup followed

**Found by** models that tested files and backups.

**How it showed.** Texts were saved, but some files were refused because the backup had yet to copy them.

**Cause.** A copying thread waited 15 s on its connection to that node, and held its shard meanwhile. A sender waits 10
s.

**Fix.** Once a node has owed the follower an answer for 2 s, and cuts go on without it, the copier's connections to it
are closed.

**Test.** `files_are_sent_under_a_follower_while_a_node_is_frozen`, in
`crates/devcluster/tests/cluster/file_backups.rs`.

**Cost.** A piece that such a node was sending is fetched again.
