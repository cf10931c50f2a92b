# Log that was kept for a dead node filled the other disks for good

**Found by** a model that tested replication on small disks.

**How it showed.** One node was down under load. The other two filled with the log that they kept for it, and still
refused sends long after it had returned and caught up.

**Cause.** The log was trimmed and purged only at the end of a flush, and a flush waits until it fits. So the flush
waited for room that only a flush could free. The log's bound of 1 GiB took no account of the disk.

**Fix.** The log keeps entries for others only while it is no larger than the free space above the reserve. Each survey of
the disk checks that, and trims and purges without waiting for a flush. A purge that ran out of space is tried again after
5 s. On a full disk, even the log that a copy under way will need is dropped. `crates/replica/src/room.rs` holds the rules.

**Test.** Simulated disks can now have a capacity that writes use up. `log_that_is_kept_for_a_dead_node_fills_no_disk` and
`a_disk_with_no_room_for_a_flush_gives_up_the_log_that_it_keeps` are in `crates/replica/tests/sim/full.rs`.

**Cost.** On a nearly full disk, a replica or a following backup that is behind needs a copy sooner.
