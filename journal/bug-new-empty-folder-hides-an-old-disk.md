# A start on an empty folder hides that a disk is old

## How it showed
An independent model tester found it, on real processes. Two nodes saved a message that the third missed, and then lost their disks. They ran for 3 s on empty folders, and were then given older snapshots, with no reboot.
No node noticed an old disk, and every shard went on without the message. Without the start on empty folders, the shards waited for an operator, as they should.

## The cause
The counter held one count, and the empty disk's count replaced it. A disk that returns after another has been counted must not be called old for that alone, since it may only have been mounted late. Nothing was left to tell the two cases apart.

## The fix
The counter keeps the last count of each of the node's last eight disks. A disk that returns is compared with its own, by the same rule as at any start.

## The tests
`starts_on_empty_folders_do_not_hide_that_a_disk_is_old` fails without the fix. `disks_that_are_mounted_late_need_no_operator` passes as before. In the tester's script, both nodes now log an old disk, the shards wait, and `sync` exits 4.

## What it cost
Each write to the log also reads the counter, which is in shared memory. The counter's layout has changed, and no release has had one.

## What is left
A disk's count is gone after a reboot, or once the node has been counted on eight other disks. A disk that then returns after a start on an empty folder is taken for one that was mounted late,
even if a peer that is still running saw it write more. `known_issue_two_old_disks_wait_after_a_reboot_and_a_start_on_empty_folders` shows that, and `two_old_disks_wait_after_a_reboot_if_a_peer_saw_more` is its control.
The peer does still tell what it saw, but the node has dropped its own note of how far that disk had come. Keeping the note has not been tried.
