# A bucket's outage passed for a loss, and a backup ended without files

**Found by** a model that tested the operator's tools.

**How it showed.** A mock store failed every `GET` for 5 s while `HEAD` worked. A backup exited 0 without three of six files.

**Cause.** [Three failed reads of a listed object](bug-0.4-damaged-object-is-not-counted.md) counted as damage, with nothing to compare them with.

**Fix.** After each failed read the node stores and reads a probe, and the failure counts only if that works. A longer wait would only move the limit. Never counting such an object would let one damaged object stop every backup.

**Test.** `a_bucket_that_fails_every_read_has_lost_nothing`, in the simulator.

**Cost.** One object of 8 KiB stays in the bucket, and a read of a damaged object takes six more requests.

**An outage of only some objects** spares the probe, and nothing can tell it from damage. So a backup no longer has to: it notes such a piece as unreadable, copies all else, and exits 1. `sending_a_file_again_mends_an_object_that_garage_has_damaged` shows it. The cost is that one damaged object makes each single backup exit 1 until it is mended or deleted. A follower goes on, and asks again every 10 s.

**A follower still called such a piece lost.** It reported `ready`, `verify` called its folder whole, and a new file's message was saved without the piece.
Now the follower is `behind` and withholds `ready`, `verify` counts `unreadable_pieces` and exits 4, and `restore` needs `--give-up-files`.
Once a follower has caught up with a shard, it reports no position past a new unreadable piece, so the send waits.
At first it stopped copying there, and a model that checked fixes found that later saved files then never reached it. It now copies on: see `a_ready_follower_copies_what_comes_after_an_unreadable_object`.
That model also found that such a piece's note made `restore` refuse for good after `skip_backups`. The piece now counts as left out: see `an_unreadable_object_is_left_out_with_the_rest_of_a_bucket_that_is_skipped`.
The tests are in `crates/devcluster/tests/cluster/unreadable_objects.rs`, on a mock store.

The cost is that an object which is damaged for good before the follower reads it stops that shard's sends of files. That lasts until the file is sent again or expires, or the object is deleted.
