# One lost piece and one dead node failed every new backup

**Found by** a model that tested backups.

**How it showed.** The backup exited 1, blamed a lost majority, and copied none of that shard's later files.

**Cause.** A node calls a piece lost only if every node says so, and the copier tried that piece for ever.

**Fix.** For a backup, the word of most of the piece's homes is enough. The backup counts it in `lost_pieces`, goes on,
and asks again later. Readers still need every node's word.

**Test.** `a_backup_gets_past_a_lost_piece_while_a_node_is_down`, in `crates/devcluster/tests/cluster/file_backups.rs`.

**Cost.** `lost_pieces` can count a piece that a silent node still has.
