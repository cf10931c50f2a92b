# One old disk and one partition lost a saved message

## How it showed
In 0.2.0, a node was stopped, ran again behind a partition, and then had its disk put back to the first stop. It formed a majority
with the node that had been cut off, and a saved message was gone.

## Cause
A peer that had watched the node's link close vouched for its disk. That was a guess from timing, and the peer had not seen the second run.

## The fix
No peer vouches any more. A count of writes in the machine's memory shows whether the disk is current. Without it, a replica must hear
from enough fellows to meet every majority. [The design](../decisions/incarnations.md) goes through each case that 0.2.0 could not detect, and shows
why three remain that no design can. [Bug 9](bug-09-restart-forgets-old-disk.md) was a later form.

## Tests
`a_run_behind_a_partition_is_not_forgotten` and the rest of `identity/disks.rs` in the replica simulator, whose random faults put disks
back too. On real processes, `an_old_disk_and_a_stale_one_make_no_majority`.

## Cost
One small write to shared memory after each fsync. Two old disks of three, or a rebooted one beside an empty one, now wait for an operator.
