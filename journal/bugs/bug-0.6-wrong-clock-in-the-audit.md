# One wrong clock hid acts from the audit

- **Found by:** a model that tested operators' procedures.
- **How it showed:** A suspension was dated a month back, so `audit --since 7d` lacked it.
- **Cause:** Acts had the machine's time.
- **Fix:** They have the cluster's, if the machine's is over 5 s off.
- **Cost:** One more visit to the first lane for each act.
- **Test:** `an_act_is_dated_by_the_clusters_clock`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
