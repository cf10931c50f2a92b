# A node never started beside an emptied lane on a disk of its own

**Found by** a model that tested lanes. With a disk mounted at `data/lane-1` and the lanes lowered, every start ended with "Device or resource busy".

**Cause.** The emptied folder is renamed before it is deleted, and a failure of that ended the start.

**Fix.** The node logs the folder and the cause, and goes on. An empty lane does no harm. It costs nothing.

**Test.** `a_node_starts_beside_an_emptied_lane_that_it_cannot_delete`. It was written after the fix.
