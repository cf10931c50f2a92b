# History left the disks on the word of a lost follower

**Found by** a model that tested buckets, with `history_leaves_on_a_retired_followers_word`. The bucket then had the only copy.

**Cause.** A shard noted that some follower had a segment, and dropped it while any follower ran.

**Fix.** It notes [the follower's run](../decisions/whose-word-lets-history-go.md), and drops the segment only while it hears of that run. A follower that restarts reads the waiting segments again. Until `cluster upgrade`, history stays unless the store is declared durable.

**Test.** `a_copy_counts_only_while_the_follower_that_has_it_runs`. It was written with the fix, and the script showed the failure.
