# A lost file that was sent again did not wait for the backup

**Found by** a model that tested the operator's tools.

**How it showed.** The second message was saved at once, while the backup still lacked the pieces. With `--keep-trying`
it could be saved while no node had them either.

**Cause.** The file kept its old place in the file log, which the follower had passed, and it still counted as whole.

**Fix.** From version 5, a gateway that finds pieces missing has the shard hold the file. Once they are back, the file
moves to the end of the log, and waits as a new one does. A backup's list can therefore name a piece twice, and is read
without the repeats.

**Test.** `a_lost_file_is_sent_again_only_once_it_is_mended_and_backed_up`, in `crates/sim/tests/cluster/file_holds.rs`.

**Cost.** Two more commands for each file that is mended.
