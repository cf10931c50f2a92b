# A scrub calls sound objects lost

**Found by** a model that tested the fixes to buckets.

**How it shows.** A mock store answered 503 to reads of a third of its objects. With no reader, `status` exited 4 and said that no node had seven pieces. That cleared within a minute of the store's healing, and the file was whole.

**Cause.** Scrubs now read each object, and [an outage that spares the probe](bug-0.4-failing-reads-pass-for-loss.md) looks like damage.

**Fix.** Nothing can tell the two apart, so a home now says only what it knows. It counts a piece as lost if every node lacks it, and as unreadable if the bucket lists it and fails to read it.
`status` names each for what it is, and exits 4 for both. Each has its own metric.

**Tests.** `an_object_that_the_bucket_lists_but_cannot_read_is_counted_as_unreadable_until_it_can` and `a_damaged_object_is_counted_before_anyone_reads_it`, in the simulator.

**Cost.** There is one more field in a node's report. An operator's program of 0.4.0 does not show it.
