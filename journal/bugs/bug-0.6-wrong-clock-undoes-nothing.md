# With a wrong clock, an undoing undid nothing

- **Found by:** a model that tested devices and thieves, with `wrong_clock_undoes_nothing`.
- **How it showed:** The command exited 0 and listed no act.
- **Cause:** The hours were counted on the device's clock, and compared with the cluster's dates.
- **Fix:** An order is dated by the cluster's time, as soon as the device has signed in.
- **Cost:** The orders have a new row, which takes over the old one.
- **Test:** `the_hours_go_by_the_clusters_clock_and_not_from_a_removal_that_was_declined`. It was seen to fail with the fix taken out.
