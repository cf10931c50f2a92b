# A full bucket was never trimmed after a restart

- **Found by:** a model that followed a review's leads.
- **How it showed:** Nothing was deleted, and the backup stayed stopped.
- **Cause:** Trimming waited for a stored head. Once that was mended, the script still failed in 2 of 11 runs: a restarted leader stored all its unflushed history a second time, which filled the room that had been freed. With that mended too, it held in 13 runs of 13.
- **Fix:** Trimming needs only a leader. A leader leaves the records that its base has out of its first layer.
- **Cost:** A few reads when a restarted replica leads.
- **Test:** `a_bucket_that_takes_no_write_is_still_trimmed_after_a_restart` and `a_restart_stores_no_history_a_second_time`. The tests came after the fix, and fail with it switched off. The finder's script failed before, and holds now.
