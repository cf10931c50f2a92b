# An unevenly slow bucket had files refused

**Found by** a model that checked [the fix for a hung path](bug-0.4-hung-path-to-the-bucket.md), which caused it. It is open.

**How it showed.** A store answered half of every node's requests 4 s late. Two of 28 files were refused, as if it were out of reach.

**Cause.** One probe that was slower than a peer's failed all of a node's late requests, although others were being answered. The device began again at another node until its time was up.

**Fix and test.** There are none yet.
