# A node that woke called a dead backup fresh

## How it showed
An independent model tester found it, on real processes. A node was frozen, the follower was killed, and the node woke 9 s later.
`cluster status` then said that the backup kept up, and from then on understated what a restore would lose by the length of the freeze.
The alert on `lanternpost_backup_age_seconds` was fooled in the same way.

## The cause
A node dated a cut by when it read the marker. Markers that had lain in its sockets looked new, and `status` takes the lowest age.

## The fix
The follower now says whose notes came in time for the round that it has saved. A node dates the backup only by such rounds.
Any other node's age is too high, which taking the lowest puts right.

| Option | Why not |
|---|---|
| Report the round, and take the oldest age among the nodes with the newest round | That mends `status` but not the metric, and not `status` either if the other nodes have restarted. |
| Date a marker no later than the start of a stall | A node can't see that a link was held up. |

## The test
`a_node_that_wakes_does_not_take_old_markers_for_new_ones`, in the simulator. Its first form passed without the fix, since a simulated node reads its whole backlog before its clock. It now has the node read its clock first.

## What it cost
A marker carries a list of nodes. A node that the follower can't reach reports an age that keeps growing, although its peers pass the markers on.
The wait for removals is as it was, so a node that has woken may wait up to 8 s longer than its peers before it calls the backup stopped.
