# A damaged head let old disks serve

- **Found by:** a model that followed a review's leads.
- **How it showed:** All machines went back to snapshots, and one bit of the newest pack had flipped. The shard served without 31 saved messages, and trimming then deleted the backup that had them.
- **Cause:** A head that could not be read counted as no head.
- **Fix:** A receipt repeats its object's heads, and the shard is compared with those. If both are damaged, the shard waits. Trimming reads its floor again before it deletes. See [the decision](../decisions/an-untrusted-store.md).
- **Cost:** A receipt has some hundred bytes for each shard, where it had none.
- **Test:** `old_disks_never_serve_although_the_only_object_that_shows_them_up_is_damaged`. The tests came after the fix, and fail with it switched off. The finder's script failed before, and holds now.
