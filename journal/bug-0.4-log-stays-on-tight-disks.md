# Nearly full nodes kept their log after a peer had caught up

**Found by** a model that ran the fault cases again. It is open.

**How it showed.** In one of three runs under heavy load, two nearly full nodes still kept 107 MiB of log 70 s after the third had returned and caught up. Sends were refused for a full disk.

**Cause.** It was not traced. It may have come with [the last fixes for tight disks](bug-0.4-full-stop-on-tight-disks.md), in `c5379894`.

**Fix and test.** There are none yet.
