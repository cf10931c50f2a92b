# A scrub calls sound objects lost

**Found by** a model that tested the fixes to buckets. It is open.

**How it shows.** A mock store answered 503 to reads of a third of its objects. With no reader, `status` exited 4 and said that no node had seven pieces. That cleared within a minute of the store's healing, and the file was whole.

**Cause.** Scrubs now read each object, and [an outage that spares the probe](bug-0.4-failing-reads-pass-for-loss.md) looks like damage. No fix was tried, and no test shows it.
