# Bug 61: a message in a reused log file could be taken for a Raft batch

## How it showed

A model review found it by reading, and a test has now reproduced it. The test writes a command whose bytes are those of
a later log file, lets its file be reused under that number, and crashes the log just before the planted bytes. At the
next start the log held a vote that had never been written.

## The cause

Finished log files are kept as spares, since a sync is cheaper in blocks that are already written. A spare kept its old
bytes. After a crash, recovery reads on behind the last write until something fails its checksum. That checksum covers
the file's number, which keeps old *writes* out. But it is a CRC with no key, so a sender who guesses the number and the
offset can make a message pass it.

## The fix

A file is filled with zeros, and synced, before it becomes a spare. It is renamed first, so a crash leaves no zeros under
a log file's name. Spares that 0.2.0 left are recognised by their header, and are deleted unused.

| Option | Why not |
|---|---|
| Key the checksum with a secret of the node | `raft-engine` has no place for one, and 0.2.0's logs must still be read. |
| Write zeros behind each batch | A power cut can keep the batch and lose the zeros. |
| Reuse no files | Each sync would also commit the file system's journal, on the path of every send. |

## Tests

`no_command_in_a_reused_file_is_taken_for_a_write` and `a_spare_that_an_earlier_version_left_unwiped_is_not_used`, in
`crates/replica/src/disk/wal/tests.rs`. Both failed before the fix.

## Cost

Each byte of the log is now written twice. The zeros are written 8 MiB at a time between flushes, off the path of a send.
The effect on latency was not measured.

## The file that 0.2.0 was writing

That one file may have old bytes behind its last write. A clean stop cuts them off, so the upgrade steps ask for one. The released 0.2.0 cut its last file from 4,194,373 to 2,232,406 bytes when it was asked to stop, and
`a_clean_stop_cuts_off_the_old_bytes_of_a_file_that_was_not_wiped` shows that a planted vote goes with them.

After a crash of 0.2.0, no later program can close this from that disk alone. `limit_no_command_in_the_file_that_0_2_0_was_writing_is_taken_for_a_write` checks that the file with the planted vote has, to beyond that vote, the very bytes of one in which it
was really cast. Whatever follows is a user's choice in both. In the second run the write may have been confirmed, and must be kept.

| What we tried to tell them apart by | Why it fails |
|---|---|
| The old batch around the planted bytes | New writes have replaced its header and broken its checksum. Real writes lie inside old batches too. |
| Dropping the last file, and catching up from peers | The upgrade from 0.2.0 stops every node, so all may have such a file, and a cluster may have one node. That would lose saved messages to prevent a forgery. |
| Comparing with the other replicas | The message is in their old files as well. |

We then believed that one crashed node beside two that had stopped cleanly could drop its data and copy theirs. But a clean stop does not show that a disk is current, and 0.2.0 counted no writes.

1. Nodes A and B stop cleanly. C crashes, with a planted write behind its last.
2. A and B stop cleanly, and A's disk is copied. A starts again, and saves that very write together with C, which confirms it. C crashes, and the copy is put back on A.

The three disks are the same in both runs. The first needs the write dropped, and the second needs it kept, since one old disk must lose nothing. `what_only_a_crashed_node_holds_is_kept_since_another_disk_may_be_an_old_one` is the second run, on today's logs.
Only the operator knows that no disk was put back, so the upgrade steps ask the operator to replace the node.

A second model checked this argument and found no gap: the planted bytes can also hold the election that the second run needs. One other answer is safe in both runs, which is to stop and ask. That would put to the operator the question that the upgrade steps already do, and the operator can't answer it either once most of a shard's nodes have crashed.

## Attempts to break it
A model review found that the fix had brought a race. A survey could open a spare just as the log took it, read the new header, take the
file for an unwiped spare, and stop the node when it failed to delete it. `a_spare_that_is_taken_during_a_survey_is_no_failure` holds
a survey at that point. A second review read every way in which a file becomes a spare or is taken, and found none that keeps old bytes.

## Since 0.6.0

Such a log [is refused](../decisions/old-programs-and-old-data.md#the-other-conversions), and the operator decides.
