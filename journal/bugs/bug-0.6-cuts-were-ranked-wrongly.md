# A restore took a backup from before `trust-disk`, or a rehearsal's

- **Found by:** a model that tested buckets.
- **How it showed:** Later messages were gone, although `backup`, `verify` and `restore` had exited 0.
- **Cause:** Cuts ranked by their founding era and their count of commands. `trust-disk` raises neither, and a rehearsal raises both.
- **Fix:** They rank by the era of their claim. Every cut is read, since older names don't sort that way. A cut that does not follow the bucket's live ledger never outranks the nodes' heads, and `status` reports it.
- **Cost:** A reader fetches each cut in the bucket, at about 300 bytes a shard.
- **Test:** `what_is_saved_after_trust_disk_outranks_a_longer_history_from_before` and `a_rehearsals_cut_never_hides_the_live_backup_and_the_nodes_report_it`. The tests came after the fix, and fail with it switched off. The finder's script failed before, and holds now.
