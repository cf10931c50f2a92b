# A refused `cluster remove` left a node draining

## How it showed
An independent model tester found it, on real processes. With four nodes and three replicas, `cluster remove n1 n2` was refused for too few nodes, and n1 went on draining. The command did not say so.

## The cause
The nodes are drained one at a time, and the map refuses only the one that is too many.

## The fix
The command first counts the nodes that would stay. `a_removal_of_too_many_nodes_is_refused_before_any_is_drained` covers the count, and the tester's case now leaves all four active. It cost nothing.

Another tester found that the count was skipped if only one of the named nodes was active, so a dead one was still left draining. It is now made whenever several are named.

A node's death between the count and the drains needed [another fix](bug-0.4-death-stops-remove.md).
