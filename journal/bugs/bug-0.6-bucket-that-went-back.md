# A bucket that had gone back was said to keep up

- **Found by:** a model that followed a review's leads.
- **How it showed:** The store lost its last 80 s. New heads built on a lost pack, and nothing could be restored.
- **Cause:** Each object was looked at once, after a minute.
- **Fix:** The last object that was found sound is read each minute too, and its loss begins a scrub. A restore can go back to the last sound head. The first minute remains.
- **Cost:** One read a minute for each node.
- **Test:** `a_bucket_that_goes_back_by_minutes_is_mended_within_one`. The tests came after the fix, and fail with it switched off. The finder's script failed before, and holds now.
