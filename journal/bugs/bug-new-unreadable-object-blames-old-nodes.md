# One unreadable object kept an upgraded node from being safe to stop

**Found by** a model that tested the fixes to files. No release has this bug.

**How it showed.** Amid the upgrade from 0.4.0, the bucket failed to read one object. `safe-to-stop` answered 503 for good, and said that a sound node lacked files.

**Cause.** An upgraded node asks each node of 0.4.0 for every piece. It excused a piece that both lacked, but not one that both failed to read.

**Fix.** A failure is excused if this node already counts the piece as lost or unreadable, still fails to read it, and finds that the other node answers. Two failures alone would not do, since an outage of the whole bucket would then excuse every piece.

**Test.** `an_object_that_no_node_can_read_casts_no_doubt_on_the_nodes_of_0_4_0`.

**Cost.** One more call and one more read for each such piece.
