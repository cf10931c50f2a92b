# `invitation revoke` stopped at a used code

**Found by** a model that tested the command line.

**How it showed.** `invitation revoke USED OPEN` failed without naming a code, and the second one then made an account.

**Cause.** The loop ended at its first error.

**Fix.** Every code is tried, and the error names each that was not revoked.

**Test.** The end of `invitations_are_listed_revoked_tied_to_a_name_and_expire`.
