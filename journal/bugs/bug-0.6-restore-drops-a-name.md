# A restore could drop the claim of a name

**Found by** a model, by reading, after [a like bug](bug-0.6-restore-drops-messages-after-a-renewal.md).

**How it showed.** In a test of the store: a shard comes out of doubt, a name is claimed there, and the backup leaves another shard behind. After the replay the name is free.

**Cause.** The restore left `Assured` out, and a shard in doubt takes no new name.

**Fix.** It is replayed. All that the other shards had brought stands earlier in the same log, so it rests on nothing that is lost. The receipts that are still left out decide no later command.

**Cost.** None.

**Test.** `a_restore_keeps_a_name_that_was_claimed_once_its_shard_was_out_of_doubt`
