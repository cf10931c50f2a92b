# Raising lanes stopped sound shards while the map had no leader

**Found by** a model that judged a record against the promises, from an earlier model's lead. With two of the map's three keepers down, the other nodes restarted with three lanes, and sends to sound shards failed.

**Cause.** Workers reach a shard through its lane. The new lanes were not in the map, held no replica, and so linked to no one.

**Fix.** A lane whose node's number of lanes differs from the map's links to all hosts, as one with a stray replica already did. It costs those links until the map has heard.

**Test.** `sound_shards_serve_when_lanes_are_raised_while_the_map_has_no_leader`. It was written with the fix.
