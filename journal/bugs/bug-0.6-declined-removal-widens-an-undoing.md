# A declined removal widened a later undoing

- **Found by:** a model that tested devices and thieves, with `declined_removal_widens_a_later_undoing`.
- **How it showed:** Two hours, given on Friday, undid the owner's own acts since Monday.
- **Cause:** An order that was called off kept its date for the next one.
- **Fix:** Such an order is deleted. A command counts from an earlier one only if that removal waits, has taken effect, or is under an hour old.
- **Cost:** While an order is open, a removal first looks at its fate, for up to 3 s.
- **Test:** `the_hours_go_by_the_clusters_clock_and_not_from_a_removal_that_was_declined`. It was seen to fail with the cluster's clock taken out, but not with this fix alone.
