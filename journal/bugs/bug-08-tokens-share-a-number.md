# Tokens that were made at the same time shared one node number

## How it showed
Three `cluster token` commands at once all gave node 4. So did two copies of the operator's folder, with no race.

## The cause
`token` read the roster, added one to the highest number and wrote it back, with no lock and no word to the cluster.

## The fix
`init`, `token`, `remove` and `restore` lock the folder while they change it. `token` also reserves the number in the
cluster's map, in the new state `Reserved`, which the node's first join turns into `Active`. Other copies of the folder
learn of it there. Of two that race for one number, the map refuses one, which says to repeat the command.

Random numbers would collide too often in 16 bits, and the order of numbers is what tells nodes from before a restore.
Reserving as `Dead` needed no new state, but would have shown a new node as dead and kept it on probation for 5 s.

## The tests
`of_several_inits_at_once_one_makes_the_cluster` runs no node.
`tokens_made_at_once_or_from_copies_of_the_folder_are_for_different_nodes` is on a real process.

## What it cost
A token for a new node needs a majority of the map's replicas, where any one node used to do. The stored map has one
more state, and maps from 0.2.0 read as before.

## Attempts to break it
We reran the case, made a token again after removing its unused forerunner, and joined an upgraded cluster with a token
that 0.2.0 had made and never reserved. Each got a number of its own. A kill between the reservation and the saving of
the folder was only read: the repeat finds the reservation in the map.
