# The backup moved away from old history during a restart

**Found by** a model that tried leads, with `ledger_leaves_old_history_behind_in_a_restart`.

**Cause.** Two guards took a status that failed, or that no shard answered, to mean that there was no old history.

**Fix.** Both refuse unless every shard has said where its history is. The key is kept first, so it can still be replaced while no node answers.

**Test.** `shards_that_do_not_serve_have_not_said_that_they_have_no_old_history`. It was written with the fix, and the script showed the failure.
