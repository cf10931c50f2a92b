# Amid the switch to a bucket, a hand-over of files never ended

**Found by** a model that tested the operator's tools.

**How it showed.** While only some nodes had `[files.s3]`, `cluster remove` and `cluster wait` said for good that a node without it was handing over files.

**Cause.** A home vouched for a piece only if that belonged on its disk, which is never so with a bucket.

**Fix.** Any home vouches for a sound piece on its disk or in its bucket. It deletes one from its disk only once the bucket has it. A move that the bucket refuses is now logged too.

**Test.** `a_node_without_the_bucket_hands_its_pieces_to_homes_that_have_switched`, in the simulator.

**Cost.** Each such home reads the object once.
