# On slow disks, elections deposed each other for a minute

**Found by** a model that tested the operator's tools.

**How it showed.** Four nodes with 256 shards rebooted, and syncs took 150 ms on three. After 45 s, 14 shards were still out, and
terms had reached 119.

**Cause.** Each term without a leader doubles the wait before a voter stands. Any leader ended that count, even one that was deposed
at once, so the wait stayed shorter than an election's syncs.

**Fix.** The count ends only once there has been a leader for as long as the limit on that wait. The same case then took 16 s in both
of two runs, and the highest term was 12.

**Test.** `elections_end_soon_after_a_power_cut_with_slow_syncs_on_most_disks`, in the replica's simulator. Its four seeds took 8.2 to
16.0 s before, and 4.5 to 9.1 s after. Its limit of 12 s was chosen between those.

**Cost.** If a new leader dies at once and the next vote splits, the wait before another is longer.

**A second fix.** The first waits after a start were still too short for such disks, so several terms were wasted. Nodes already tell each other how long their writes take.
A voter now gives each term at least four writes of the quickest majority: the candidate's and a voter's, each behind another. One slow disk of three adds nothing. The four seeds
took 4.2 to 11.8 s just before, and take 1.5 to 1.6 s, so the test's limit is now 3 s. The case on real processes took 6 s in one run of a debug build, and its highest term was 7.
