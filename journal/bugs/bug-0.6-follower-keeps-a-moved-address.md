# A follower kept a moved node's old address after a rollback

- **Found by:** a model that read the journal.
- **How it showed:** It was not seen to happen. A map that has gone back has a lower version, so the follower took only new nodes from it.
- **Cause:** A known node's address changed only with a higher version.
- **Fix:** While a shard lacks a leader, the follower takes any answer's address for a node that has failed to answer.
- **Cost:** None.
- **Test:** `a_follower_that_lacks_a_leader_learns_where_a_silent_node_has_moved_since_a_rollback`. It was written with the fix.
