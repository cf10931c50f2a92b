# Rebuilding a node faster

## The problem
A wiped node was rebuilt at 21 to 113 MB/s, against a goal of 500. Each part of 1 MiB was stored before the next was asked for, and storing costs eight syncs, seven of them in the tree.
On the disk at hand a synced write of 1 MiB took 4.5 ms, while one large write ran at 2 GB/s.

## Attempts
`aged measure --copies --copy-mib-per-s 2000`, on 5 million records with two senders, a cold page cache and a shared disk. One run each, at a raised priority on a machine whose load average was 90 to 130.
The time runs from the start of the process until the cluster is whole.

| | Rate |
|---|---|
| Each part stored by itself (`1ff6275`) | 58 MB/s |
| The next part is asked for at once, and parts are stored 32 MiB or a second at a time (`ea09858`) | 196 MB/s |
| Parts are stored as soon as the last write has ended, however many have gathered (`a132ae7`) | 244 MB/s |

The first attempt also failed the test of resuming, since a restart threw away up to a second of parts. The second needs no timer and no threshold: a slow disk gets large batches by itself.

Larger parts were not tried. The core thread copies each frame, so a part of 8 MiB would stall live messages for milliseconds.

Asking ahead is safe because a summary reads only places that no earlier part has covered. The exception was a log that a part ends in, which the summary now leaves out. A new copy waits until all of the last is on disk.

## Why it is still a miss
Each sender reads on one thread, with one part in flight for each shard, and three nodes have only two senders. The default limit of 64 MiB/s a sender is lower still. A node of a large cluster has eight
senders at once, which that limit lets reach 512 MiB/s. That has not been measured.
