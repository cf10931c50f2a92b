# One torn pack or one damaged old cut blocked every restore

- **Found by:** a model that tested buckets.
- **How it showed:** `restore` refused even with `--give-up-messages`.
- **Cause:** A damaged newest object was an error, although a missing one was not, and nothing led to an earlier state.
- **Fix:** Damaged and missing are one case. An outranked cut does not matter. With the option, each damaged shard goes back to its latest sound head.
- **Cost:** With the option, rows and records are read twice.
- **Test:** `a_damaged_pack_leaves_the_state_before_it_to_be_restored_on_request` and `a_damaged_cut_matters_only_if_it_may_be_the_latest`. It was written after the fix, and was not run on the old code. The finder's script failed before, and holds now.
