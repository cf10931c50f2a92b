# An object that Garage had damaged was not counted

**Found by** a model review of files.

**How it showed.** Readers were told that the store was out of reach, and `status` reported nothing.

**Cause.** Garage checks its own blocks, and fails the read. Only a missing object or wrong bytes counted as a loss.

**Fix.** If no node can get a piece, and the store then lists it and fails to read it three times running, its homes count it
as lost, and a backup notes it and goes on. Homes try again each minute. Readers still hear of an outage, since a store that can't reach some of its own disks may answer alike.

**Test.** `an_object_that_the_bucket_lists_but_cannot_read_is_counted_as_lost_until_it_can` in the simulator, and
`sending_a_file_again_mends_an_object_that_garage_has_damaged`.

**Damage that no one had read** was still not counted, and a restart forgot the rest. One home of each shard now reads the objects in its scrub, and each home saves its first lost piece with its progress, and reads that again after a restart. The scrub finds the others again.
`a_damaged_object_is_counted_before_anyone_reads_it` and `a_loss_is_saved_at_once` show it. Each pass of the scrub now reads the bucket once, at ten objects a second for each node, which a store may charge for.

**Cost.** A read that fails takes up to 5 s longer to say so.
