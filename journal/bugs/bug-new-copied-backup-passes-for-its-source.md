# A follower on a copy of a backup's folder was not waited for

## How it showed
An independent model tester found it, on real processes. A second follower began on a copy of the first one's folder, as one would seed a distant site. While it was stalled, a removal was called confirmed.
A restore from that folder then let the removed device send. It showed in 3 of 3 runs, and never if the second folder began empty.

## The cause
Nodes know a folder by a number in its manifest, and a copy has the same one. A folder has one follower at a time, so each fetch of one follower made the nodes forget the other. The two also shared one hold on the logs.

## The fix
A follower mixes its folder's device and inode, and its machine's boot, into the number that it gives the nodes. Drawing a new number for the manifest would have changed the id of a backup that a restore's tokens already name.

## The test
`a_copy_of_a_folder_does_not_pass_for_that_folder` shows it. In the tester's case, the removal now waits for the stalled follower.

## What it cost
After its machine reboots or its folder moves to another disk, a follower counts as a second one. So removals can wait up to 8 s for its last run, and nodes keep their logs for that run for an hour, as for any follower that has stopped.
