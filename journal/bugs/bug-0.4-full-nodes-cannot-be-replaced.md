# Nodes that files had filled couldn't be replaced

**Found by** a model that tested files from end to end.

**How it showed.** The new node had all of the old one's pieces, and `remove` still waited.

**Cause.** A piece was given up only once every home had it, and a full third home could take none.

**Fix.** A node that is being drained gives a piece up once a majority of the homes have it, and the others say that
they are full. A node that stays in the cluster still waits for all.
That alone left one piece behind in the script: a refused upload had reached only this node. So a piece also goes once
this node has itself given it to a home, which costs it no copy.

**Test.** `a_node_can_be_replaced_although_another_home_is_too_full_for_its_pieces` and
`a_drained_node_keeps_pieces_that_no_majority_of_homes_has_room_for` in the simulator.

**Cost.** Draining onto a full node can leave two copies of three. `status` counts that shard as short until there is
room.
