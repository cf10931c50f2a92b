# A slow election made a sender wait 700 ms more

**Found by** a model whose change shifted the simulator's draws, so that a test's conversation fell on a shard with a frozen leader and a late follower.

**Cause.** A gateway holds a call for up to 800 ms while its shard has no leader, and then refuses it. The device took that slow answer for a sign that its node was short of time, and waited three times the excess before it tried again. The shard had a leader for most of that wait.

**Fix.** A refusal for want of a majority no longer counts towards how slowly the node answers.

**Cost.** A device whose shard stays without a leader asks at its usual pace, which the refusal and its own back-off bound.

**Test.** `a_standby_that_stays_on_a_late_node_takes_over_from_one_that_freezes`, which failed before the fix and is unchanged.
