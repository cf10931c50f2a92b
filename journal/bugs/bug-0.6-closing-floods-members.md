# Closing an admin of many groups flooded their members

**Found by** a model that tested sizes.

**How it showed.** A member of 5,000 such groups needed 177 s for a `sync` that printed nothing.

**Cause.** Each group got the ids of up to 1,024 facts of the others. The device also walked all its active conversations at each commit, to see whether it was sending.

**Fix.** [A closing is signed in parts](../decisions/closings-in-parts.md), from version 7. The agenda counts unsettled sends.

**Cost.** Up to 33 signatures for one closing.

**Test.** `each_group_gets_a_short_part_that_has_its_facts_and_fits_no_distant_group`, `a_repeated_closing_still_names_each_groups_earlier_facts`. They test the division alone, and were written with it.
