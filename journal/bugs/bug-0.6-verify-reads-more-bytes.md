# `verify` reads a small backup almost twice

**Found by** a model that tested restores.

**How it showed.** It read 7.9 MB of a backup of 4 MB, where it had read 4.2 MB. At 150 kB/s that took 53 s in place of 28. Three joins read 23 MB.

**Likely cause.** Whole packs are now [fetched ahead](../decisions/one-reading-of-a-backup.md). This was not traced.

**Still open,** and it has no test.
