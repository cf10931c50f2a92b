# A lost policy undid a later one that had written nothing

**Found by** a model that tried leads, with `lost_policy_undoes_a_later_one`.

**Cause.** Setting the value in force wrote a fact only if the device feared a lost one, and it could not know of a rollback.

**Fix.** The account's shard says when it has gone on from disks that nothing could vouch for, and the device then writes the fact. Writing it always would ask for a second signature at every repeat of the command. It costs that signature after a power cut, in a cluster with no ledger.

**Test.** `the_value_in_force_is_written_again_after_a_rollback_and_outranks_a_lost_policy`. It was written with the fix, and the script showed the failure.
