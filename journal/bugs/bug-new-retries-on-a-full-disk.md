# Writes that ran out of space were not undone

A node goes on after `ENOSPC` and tries again, which is right only if the failed write changed nothing. A model review of what we assume of our libraries found two writes that did.

## A flush kept its history

A flush appends history, and then adds a table to the tree. With no inode left, the first worked and the second failed, four times a second. In 30 s, 4 MiB of history became 487 MiB on a disk of 512 MiB.

Counting inodes would have been enough for that story, and the node now does. But a quota shows in neither figure. So every write that appends history, including a copy, a repair and a regrouping, now goes through one function.
That cuts the files back if any step runs out of space. It does not after other errors, since the tree may then name the new bytes.
`a_flush_that_is_tried_again_and_again_takes_no_more_space` shows it. Under a quota the node still tries four times a second.

## A purge forgot which replicas were removed

`raft-engine` empties its list of removed slots before it writes that list down. If the write fails, its next purge deletes the files that recorded the removals, and a start finds the old replica's record again.

| Option | Verdict |
|---|---|
| Remove those slots again | The library does not say which it had recovered, and a slot may be in use again for a partial copy. |
| Exit | A full node would restart in a loop, and serve no reads. |
| **Open the log again before the next purge** | Chosen. Recovery rebuilds the list. Writes wait meanwhile, for as long as a start takes to read the log. |

`a_removed_slot_stays_removed_although_a_purge_has_failed` shows it.
