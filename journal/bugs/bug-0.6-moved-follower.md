# A follower could not be retired after a move to the same path

**Found by** a model that followed the manual as a newcomer, with `moved_follower_cannot_be_retired`.

**Cause.** `retire-backup` took the path for the ledger's, which the new follower held, and refused.

**Fix.** If a silent follower and a running one share the path, and the ledger is held, only the silent one is meant.

**Test.** Only the script shows it, since it takes two mount namespaces.
