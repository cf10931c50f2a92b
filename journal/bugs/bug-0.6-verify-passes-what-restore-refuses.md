# `verify` passed folders that `restore` refused

**Found by** a model that tested the ledger, with `verify_passes_a_ledger_without_its_base`, and a model that tested operators, with `verify_passes_a_backup_that_restore_refuses`.

**Cause.** `verify` checked the ledger's files one by one, so it missed any that was gone, and it never read the audit log.

**Fix.** It runs the restore's own reading of the ledger and of the audit log, without the writes.

**Test.** `damage_to_the_ledger_that_stops_a_restore_is_found_by_verify`. It was written with the fix, and the script showed the failure.
