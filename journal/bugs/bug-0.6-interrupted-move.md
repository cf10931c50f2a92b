# An interrupted move of the ledger ended the backup

**Found by** a model that tested the ledger, with `interrupted_move_ends_the_backup`. The repeat and `status` exited 0, and nothing backed up.

**Cause.** One order named the ledger, and a second had the nodes back up there.

**Fix.** The command makes one word that says both. The second order is deleted.

**Test.** `the_live_ledger_is_known_at_another_address_and_its_backup_moves_with_one_word`. It was written with the fix, and the script showed the failure.
