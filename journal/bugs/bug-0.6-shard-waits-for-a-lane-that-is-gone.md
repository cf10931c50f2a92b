# A shard waited for a lane that no longer ran

**Found by** a model that tested lanes. A node started on an empty disk with fewer lanes, and another rebooted during the rebuild. The shard then stopped for good, although two nodes had everything.

**Cause.** A voter is removed once its host says that it has no replica. A lane that does not run says nothing, so it stayed a voter, and the rebooted replica waited for its answer.

**Fix.** Heartbeats already say how many lanes a node runs. Each host now answers "absent" for a voter in a lane beyond that. A real answer from an empty disk also fences off the earlier incarnation, which keeps two twins from each going on alone, so this one does too.

**Cost.** A look at each replica's voters five times a second.

**Test.** `a_shard_outlasts_a_further_fault_while_a_node_is_rebuilt_with_fewer_lanes`, which failed before the fix.
