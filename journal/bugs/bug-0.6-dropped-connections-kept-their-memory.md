# A small node kept the memory of connections that it had dropped

**Found by** a test that failed once in CI, with a peak of 132 MiB on a budget of 128.

**Cause.** The node drops connections that hold too much, but the allocator kept their buffers for a while. Meanwhile the next connections filled new ones.

**Fix.** A node with a budget below 1 GiB returns freed memory as soon as it has dropped connections for their size. A larger node already has a thread that watches its memory.

**Cost.** A worker spends that time only when it drops connections for their size. We did not time it.

**Test.** `connections_that_never_read_or_never_finish_hold_bounded_memory`, which is unchanged. In 48 runs on a busy machine it peaked at 90 to 122 MiB before the fix, and at 66 to 78 MiB after it.
