# After a rollback, a running follower kept its old list of nodes

## How it showed
One independent model tester saw it in the code, and another showed it on real processes. All disks were put back to before a node's removal, and the nodes rebooted. The cluster was whole, but the backup stayed stopped until its follower was restarted.

## The cause
A follower takes a list of nodes only from a map with a higher version than any before, and a rollback takes the version back.

## The fix
While some shard has no leader in reach, a lower version adds the nodes that the follower lacks. It drops none, since the node that sent it may only lag.

## The test
`a_follower_that_lacks_a_leader_learns_of_nodes_from_a_map_that_went_back` shows it. In both of the tester's cases the backup now follows again.

## What it cost
Until the map passes its old version, the follower goes on asking nodes that have left. By reading, it also keeps the old address of a node that moves in that time.
