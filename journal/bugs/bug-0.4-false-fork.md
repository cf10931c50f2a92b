# A node that had been given up made the follower stop a sound shard

**Found by** a model that tested backups. After `trust-disk`, a lost node started while the trusted one was being restarted. The shard was then called forked, and stopped.

**Cause.** With no leader, the follower fetched from the replica with the highest index, whatever its term. It appended entries of the lost history to the new one, and then blamed the real leader.

**Fix.** It fetches from no replica whose term is below that of its own last entry, unless the leader's is too. That is a real fork, which is found as before.

**Test.** `no_log_is_fetched_from_a_replica_of_an_earlier_term`. **Cost.** None: on one history, such a replica has nothing that the follower lacks.
