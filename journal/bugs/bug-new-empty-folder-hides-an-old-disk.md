# A start on an empty folder hides that a disk is old

## How it showed
An independent model tester found it, on real processes. Two nodes saved a message that the third missed, and then lost their disks. They ran for 3 s on empty folders, and were then given older snapshots, with no reboot.
No node noticed an old disk, and every shard went on without the message. Without the start on empty folders, the shards waited for an operator, as they should.

## The cause
The counter held one count, and the empty disk's count replaced it. A disk that returns after another has been counted must not be called old for that alone, since it may only have been mounted late. Nothing was left to tell the two cases apart.

## The fix
The counter keeps the last count of each of the node's last eight disks. A disk that returns is compared with its own, by the same rule as at any start.

That left a second form, which a test showed. After a reboot the disk has no count, and only a peer that saw it write more can tell. But a disk that returned after another dropped its note of how far it had come,
so the peer's word had nothing to be compared with. It now keeps that note, as it does after a reboot alone.

## The tests
`starts_on_empty_folders_do_not_hide_that_a_disk_is_old` fails without the first part, and `two_old_disks_wait_after_a_reboot_and_a_start_on_empty_folders` without the second. `disks_that_are_mounted_late_need_no_operator` passes as before. In the tester's script, both nodes now log an old disk, the shards wait, and `sync` exits 4.

## What it cost
Each write to the log also reads the counter, which is in shared memory. The counter's layout has changed, and no release has had one.
A disk's count is dropped once the node has been counted on eight other disks, and only a peer can then tell that it is old.
