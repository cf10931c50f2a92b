# A follower that failed at each start was called running

**Found by** a model that tested the operator's tools.

**How it showed.** One of two followers had a full disk, and its supervisor restarted it every 2 s. `cluster status` exited 0 and said that both ran. Files and changes took over 8 s.

**Cause.** A follower counted as running if it had spoken in the last 8 s, and each start speaks once.

**Fix.** If a run has saved no cut, the next run of that folder counts only once it has saved one, or has lasted 8 s. Demanding a cut of every run would call a sound follower silent while no shard serves.

**Test.** `a_follower_that_dies_before_each_first_cut_does_not_count_as_running`.

**Cost.** A follower that was mended can be called silent until its first cut, for up to 8 s.

## What is left

Files and changes still wait up to 8 s. They wait for every run that may yet save a cut without them, and a node can't tell that a start is doomed. We did not try to shorten that, since a mistake there would call a removal backed up that a restore then loses. `known_issue_a_change_does_not_wait_for_a_follower_that_fails_at_each_start` shows it.
