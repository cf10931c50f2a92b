# A removed device answered no line of `send --lines`

**Found by** a model that checked a record against every promise.

**How it showed.** With its cache deleted, it exited 3 and printed nothing.

**Cause.** An error in finding the destination ended the whole command.

**Fix.** A removal, a bar, a lost account or a restriction there refuses each line. Under a key it stays an error, since an earlier try may be saved.

**Test.** `a_removed_device_without_a_cache_refuses_each_line`.

**Cost.** None.
