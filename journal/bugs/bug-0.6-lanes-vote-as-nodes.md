# Half of a cluster was taken for slow

**Found by** seed 5000047 of the simulator's mode `slow`, with three lanes. A model that reviewed the design guessed the cause.

**Cause.** The story ran on a restored cluster, whose replicas were still moving to their lanes. Every host then lists all others, so each lane had a ballot and could take a verdict.

**Fix.** A lane counts one host of each node: its own counterpart, or else the first lane.

**Cost.** While lanes differ, a lane has no opinion on a peer's other lanes. Each of those still hears its own verdict, and hands over.

**Test.** `a_slow_node_takes_one_verdict_while_the_nodes_numbers_of_lanes_differ`. The seed passes too.
