# The switch to a bucket failed sends

**Found by** a model that tested files from end to end.

**How it showed.** With two nodes of three switched, 2 to 7 of 16 sends were refused.

**Cause.** A switched node moved a piece to the bucket, and then told the unswitched gateway that it did not have it.

**Fix.** `Call::Has` looks on the disk and then in the bucket.

**Test.** `a_file_is_saved_halfway_through_the_switch_to_a_bucket` in the simulator.

**Cost.** During the switch, such a check reads the objects back.
