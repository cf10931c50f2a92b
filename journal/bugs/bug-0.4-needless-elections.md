# Disks that all turn slow can cause needless elections

**Found by** the model that moved the replica's simulator to version 5, and confirmed for version 4 by a model that reviewed changed tests. It is open.

**How it showed.** `slow_disks_and_shared_stalls_cause_no_election` passes on its first schedule, and sees two or three elections on others. They cost time, and no right answer.

**Cause and fix.** It was not traced, and there is no fix.

**Test.** `known_issue_slow_disks_cause_no_election_on_another_schedule`.
