# A node with cut links served texts, and let files time out

**Found by** a model that read the code for [detours](../decisions/detours.md), and then shown in the simulator.

**How it showed.** One of five nodes had lost its links to two of a shard's three homes. Its devices sent texts, while each of their files timed out.

**Cause.** Pieces have connections of their own, which take no detour. The node waited 10 s for each home, which is as long as a device waits for the node.

**Fix.** Every half second of that wait, the node looks whether its link to that home is down while another node's is up. If so, the home counts as failed. The device is told that there is no
majority, and moves to another node. Passing pieces through a third node would also serve a device that reaches no other, but needs a call that 0.4.0 does not know.

**Test.** `a_transfer_leaves_a_node_that_is_cut_off_from_most_of_a_files_homes`, in the simulator.

**Cost.** One more timer for each call to a home, and two visits to the node's core a second for each that is late.
