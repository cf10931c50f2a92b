# Empty data folders founded a new cluster

## How it showed
In 0.2.0, three nodes started before their disks were mounted. Status was healthy, a device was told that its account did not exist,
and a taken name was given to a stranger.

## Cause
The only record of a founding was in the data folder.

## The fix
A node that has been in a cluster notes that beside its settings, and then founds nothing. It waits, and its status says why. A run on
an empty folder is [not held against the real one](../decisions/incarnations.md#safety-against-availability). [Bug 7](bug-07-second-founding.md) was a further form.

## Tests
`empty_disks_found_no_second_cluster` and `disks_that_are_mounted_late_need_no_operator` in the replica simulator. On real processes,
`empty_folders_found_nothing_and_the_real_ones_still_work`.

## Cost
One more file, `joined`. Emptying the data folders no longer gives a fresh cluster.
