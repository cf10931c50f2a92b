# `revoke-node` passed its guard while the node was off

- **Found by:** a model that tested operators' procedures.
- **How it showed:** With n1 down and n2 switched off, revoking n2 stopped every shard for good, unasked.
- **Cause:** The guard counted only shards that served.
- **Fix:** It goes by the map's placement and keepers.
- **Cost:** None.
- **Test:** `a_node_that_is_off_is_not_revoked_unasked_if_shards_need_it_back`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
