# Data folders that were put back alone served after a reboot

**Found by** a model that [read the limits again](limits-read-again.md).

**How it showed.** With no follower, every node's data volume was put back to a snapshot and the machines rebooted. The nodes served
without the messages that had been saved since. We had called that a limit, although each node's own folder had not gone back.

**Cause.** The only count of a node's writes was in the machine's memory.

**Fix.** A thread copies that count to the file `writes` in the node's folder, at most once a second. A count is only ever taken after
its write was synced, so the copy can be behind a sound disk, but not ahead of it. A disk that lacks a write which the copy has is an old one, and waits as it would have with no
reboot. A copy that is missing, damaged or of another disk shows nothing.

**Tests.** `data_folders_that_are_put_back_alone_across_a_reboot_wait` in the replica's simulator is the story of
`limit_most_disks_that_are_put_back_across_a_reboot_lose_nothing` with the copy kept. The power cuts of its random faults now keep the copy too,
which shows that no current disk is called old. `old_data_folders_are_noticed_after_a_reboot` runs real processes. The other tests that put disks back now
delete the copy, so they still face the harder case.

**Cost.** One small write and sync each second while a node writes, off the log's thread. This was not timed.

**What is left.** A snapshot from the last second before the node stopped is not noticed, and nor is one that holds the node's whole folder. Nor is an old folder that follows
a run on an empty one after the reboot.
