# On nearly full disks, a short stop cost a replica

**Found by** a model that tested the fixes for full disks.

**How it showed.** With 22 MiB free on each disk, a node missed eight short texts and did not catch up. In 0.4.0 it did.

**Cause.** The fix for [kept log](bug-0.4-kept-log-fills-the-disks.md) went by the size of the log's files, which
are mostly trimmed entries. So it dropped the few kilobytes that the node needed, and the copy did not fit.

**Fix.** Each replica counts the bytes that it keeps for others. A crowded log spares up to 4 MiB of them in all, and
less as the free space nears the reserve.

**Test.** `a_node_that_missed_little_catches_up_on_disks_with_no_room_for_a_copy`, in `crates/replica/tests/sim/full.rs`.

**Cost.** 16 bytes of memory for each 16 KiB of log. A spared entry can delay the purge of its file. What a replica flushed
before its own start needed [another fix](bug-0.4-full-stop-on-tight-disks.md).
