# A key that only reads replaced the cluster's

**Found by** a model that tested the ledger, with `verify_with_a_reading_key_breaks_new_nodes`. The next node got that key, and refused changes.

**Cause.** `verify`, `mend`, `copy-backup` and `restore` kept any key that could list.

**Fix.** A command uses the key that it was given, and the operator's folder keeps it only if it could write a probe.

**Test.** Only the script shows it, since the project's own stores have one key each.
