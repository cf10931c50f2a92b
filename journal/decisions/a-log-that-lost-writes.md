# A log that lost writes

## The problem

A model's reading of `raft-engine` 0.4.2 found that one flipped bit could take back a vote. The engine moves
long-lived values to a second queue of files, the rewrite queue. At a start it treats any damage in a queue's last
file as a write that a crash cut short, and cuts the file there. In the append queue that is safe, because every write carries
the node's count of writes, so a cut lowers the count and the disk shows as old. A cut in the rewrite queue leaves the count alone.

Reading the recovery code again turned up two more ways to lose the middle of the log in silence. If a file is missing, the engine
skips every file before the gap. And it accepts a log whose first files are gone, since that is what a purge looks like.

## Options

These were weighed by reading the engine's source. Only the last was built.

| Option | Why not |
|---|---|
| The engine's strict recovery mode | It applies to both queues, and every crash leaves a torn or zero-filled end. Each power cut would empty the node. |
| A digest of the log's contents in every write | It would catch any loss, whatever the cause. But trimmed entries can come back from the rewrite queue after a restart, so the contents are not stable. A false alarm would empty all nodes in the same way at once. |
| The rewrite queue's length in the node's mark | The mark is written by another thread, later than the purge deletes the old copies. A crash in between leaves the only copy unguarded. |
| **A manifest, synced before any file is deleted** | Chosen. |

The manifest names each queue's first and last file, and the synced length of the last rewritten one. The engine's deletions are
held back until it is saved, so a purge costs three more syncs, however many files it frees, and the commit path none. It is overwritten in place,
because a full disk must still be able to purge. A manifest that fails its own checksum is ignored and written anew: it says nothing against the log.
So a log from 0.2.0, which has none, is guarded from its first start under 0.3.0.

A log that fails the check counts as damaged, like any other that can't be opened: the node sets its data aside and is rebuilt. Calling it
an old disk would save the copying, but an old disk is a state that the node was once in, and this log is not. It may have a replica's entries
without its record, or the reverse.

## A failed fsync

Linux marks pages clean when it fails to write them, and keeps them cached. The node exits on that error, but a supervisor restarts it, and
recovery would read the lost write from the cache and build on it. Forbidding the restart in the systemd unit helps only those who use that
unit. So a start syncs each queue's last file and drops it from the cache, which costs at most two cold reads of about 8 MiB.
The test shows that the file is read from the disk again. No test makes a real device fail a write.

## Smaller findings in the same place

- The engine holds a descriptor for every file, and 14 GiB of log used up the node's reserve. Larger files would only move the limit.
  A file is now open only while it is read or written.
- A read looks an entry up, and then reads it with no lock held. A purge in between made it fail, and the follower was sent a whole copy.
  The read is now repeated for as long as a purge has overlapped it. Without that, the racing test failed on its first run.
- One stray file, such as `.keep`, made the tree's library report damage. The log's library panics on some names, and takes
  `0000000000000001 (copy).raftlog` for its own. Strays are moved to a `strays` folder, never deleted.
- Data that was set aside could leave no room for the rebuild. It is now deleted when space runs short, but only while every shard has a serving
  leader, which shows that the cluster has all that was saved.
