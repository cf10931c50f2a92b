# An interrupted `operator add` used up the name

- **Found by:** the random check of procedures.
- **How it showed:** After a kill, the repeat said that there was already such an operator, though no folder had her key.
- **Cause:** The nodes listed the key while it was only in memory.
- **Fix:** The new folder keeps the credentials in `operator.unfinished` first, and a repeat goes on with them.
- **Cost:** For a moment the key is on a disk before any node lists it. Its first use lists it.
- **Test:** `an_addition_that_was_interrupted_is_finished_by_repeating_it_and_leaves_one_key`. It was written with the fix.
