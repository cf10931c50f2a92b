# A second lane passed for a second copy

**Found by** a model that tested lanes. While one node changed its lanes, the other two lost their disks in turn. The shard's voters became two lanes of that node, and it called sends saved.

**Cause.** A last voter waits while it is the only voter, and the learner in its node's other lane was promoted as the second. The mark that it had gone alone does not travel with a copy either.

**Fix.** A shard's only copy stays in its lane until another node has one, so the mark need not travel, and no log entry changes. Every other count of copies now goes by machines: whether a shard is whole or degraded, whether a node is safe to stop, and which node is the third that a last voter must hear.

**Cost.** That one move waits for the rebuild.

**Test.** `a_second_lane_is_no_second_copy`, which failed before the fix. The other counts were changed by reading, and have no test of their own.

**What is left.** Lanes and machines still share one type, so the compiler does not find such places.
