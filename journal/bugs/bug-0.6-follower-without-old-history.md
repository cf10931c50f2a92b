# `status` vouched for a follower that lacked old history

**Found by** a model that tested buckets, with `status_hides_a_follower_that_lacks_old_history`, and a model that tested operators, with `follower_without_old_history_is_said_to_keep_up`.

**Cause.** The follower told the nodes of files that it lacked, and only its own output of old history.

**Fix.** One word covers both, so `status` says `behind`.

**Test.** Only the scripts show it.
