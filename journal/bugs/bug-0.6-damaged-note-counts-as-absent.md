# A damaged `ledger.json` or `followers.json` counted as absent

**Found by** a model that went through the swallowed errors.

**How it showed.** By reading: with the data folder put back too, the node would not wait for its ledger or its follower.

**Cause.** An empty file had once kept a node from starting, and the mend was to go on without it.

**Fix.** Each is kept twice, and mended from its twin. A node refuses to start only if both are damaged, and says what to do.

**Cost.** One more small write whenever either changes. A folder of 0.6.0 has no twin until its first start, so damage there stops that start.

**Test.** `a_damaged_note_is_never_absent`. `an_empty_file_stops_no_node` asserted the bug, and now also demands the followers.
