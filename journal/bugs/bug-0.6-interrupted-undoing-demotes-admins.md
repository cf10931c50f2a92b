# An interrupted undoing left honest admins demoted

- **Found by:** a model that tested devices and thieves, with `interrupted_undoing_demotes_admins` and `sync_cuts_its_own_undoing_short`.
- **How it showed:** After a Ctrl-C, or on a slow cluster, admins whom the undoing had demoted to restore the ranks were not appointed again.
- **Cause:** The next run took those demotions for the owner's own will.
- **Fix:** A fact says if an undoing made it, and the rightful state leaves those out. See [the decision](../decisions/facts-name-their-cause.md). A run also looks again when it is through, since another may have crossed it.
- **Cost:** One more reading of the facts of each group that is mended.
- **Test:** `random_thefts_end_as_if_only_the_honest_had_acted`. It was seen to fail with the fix taken out.
