# A node's death stopped `cluster remove` halfway

**Found by** a model that read [an earlier fix](bug-new-refused-removal-drains-a-node.md).

**How it showed.** By reading, the command could fail with some of its nodes left draining.

**Cause.** It sent each change to the node that had looked best at first, and gave up at the first failure. And if another node was given up
for dead between the count and the drains, the map refused one drain and kept those before it.

**Fix.** `drain`, `resume` and `remove` repeat a change for up to 40 s, through whichever node then looks best, until the map takes or refuses it. That is
safe because each try names the map's version. A removal that is refused for too few nodes ends the drains that it began.

**Tests.** The two in `crates/admin/src/operator/states.rs`. We have no case on real processes that hits those moments.

**Cost.** While the map has no majority, these commands take at least 40 s to fail.
