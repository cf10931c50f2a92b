# A replaced follower was called old, and one slow node held the copier up

**Found by** models that tested upgrades and a cluster at full size.

**How it showed.** `cluster upgrade` refused just after the follower had been replaced. And a follower was behind on files for as long as one node was slow.

**Cause.** Nodes name a backup's version until they call it stopped, which takes 8 s. Each of the copier's workers stayed with its node until a call failed.

**Fix.** If only the backup seems old, `upgrade` looks again for 10 s. A worker leaves a node that took 250 ms over an answer, if another last took under a quarter of that.

**Tests.** `a_follower_that_has_just_been_replaced_is_not_called_old` and `a_worker_leaves_a_slow_node_unless_all_are_slow`. The second shows only the choice of node, and the run at full size was not repeated.

**Cost.** A follower that really is old is refused 10 s later. Each move of a worker takes a handshake.
