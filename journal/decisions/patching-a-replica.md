# Patching a damaged replica

## The problem

One disk is lost, and the two others have damaged keys in different places. A copy is pieced together only from replicas in one state. The one that is behind never gets there if a command needs its damaged key, and the other has overwritten that key.
With the store's own commands, that stopped the shard for good for each of the 11 kinds of key that a command overwrites.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep each overwritten value in the flush's note. | A read and a second value for every key that a healthy node writes. |
| Keep the tree's last versions and the log for one more flush. | It doubles the log on every disk, and covers 30 s. |
| Load the one shard from the backup. | It loses up to 2 s of saved messages that a disk still has, and needs a recovery of one shard beside the others. |
| Note a prefix of each key, to see whether the damaged ones were written. | The notes would double, in memory too. |
| **The replica that is ahead takes its damaged keys from the one behind, and proves that it has not written there since.** | Chosen. A healthy node pays 8 bytes a flush. |

## The proof

A note has four bytes of hash for each key that a flush has put, in the keys' order. The replica reads all its sound keys, and ticks those off in that order, together with the keys that it has deleted. If all are ticked off, none lies in the damage.
Four bytes could match by chance, so the note now also has the sum of the whole hashes, which must match too. A chance match then only refuses the patch.

## A wrong guess

We first began a patch when a loan was refused. On real trees the replica that was behind never asked for one, and the shard stayed down. We took it that the entries which it lacked had been trimmed, and did not trace that. A patch now begins whenever a replica has failed to send a copy.

## Tests

`a_fellow_that_has_overwritten_the_key_sends_the_whole_copy_with_a_patch` was expected to fail until now. It compares every key with a run that had no damage. `a_patch_is_exact_or_refused` tries every pair of changes beside every damaged key. `a_replica_whose_tree_has_a_bad_block_is_patched` runs on real trees.

## What is left

The shard still stops if the replica that is ahead has written among its own damaged keys, has flushed over 16 times since, or has lost its index of history. The proof reads all keys once for each damaged place, and other copies on that lane wait meanwhile.
