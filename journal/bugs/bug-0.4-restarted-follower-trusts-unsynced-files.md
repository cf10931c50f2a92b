# A restarted follower vouched for a file that it had never synced

**Found by** a model that tested power cuts.

**How it showed.** A follower was killed just before a sync, and restarted. The send was saved, the power failed, and
the restore lacked the file.

**Cause.** The new run read the list's end, and any piece that was there, from the page cache.

**Fix.** A run syncs each list before it first reads it, and the folder of each piece that it finds in place.

**Test.** `a_list_that_cannot_be_synced_is_not_built_on`, in `crates/admin/src/archive/pieces.rs`.

**Cost.** One sync for each shard that has files, at each start.
