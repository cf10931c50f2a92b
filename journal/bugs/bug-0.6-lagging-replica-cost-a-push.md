# A replica that was behind cost a device a push during an election

**Found by** the simulator with three lanes, after other changes had shifted its draws.

**Cause.** A push to a session whose role is in doubt waits until a replica of the entry's shard allows it. A replica that has not applied the entry denies that, and after a denial the gateway asked only the leader. While the shard had none, the question ran out of time, the push was dropped, and the device was told to resync. No message was lost.

**Fix.** While the shard has no leader, the gateway asks its other replicas, one of which has fed it the entry. Only a leader's denial counts, as before.

**Test.** `starved_nodes_fail_over_in_one_election_and_lose_no_push` with `SIM_LANES=3`, which failed before the fix and is unchanged.
