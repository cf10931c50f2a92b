# A store that limits its rate was refused

A model that tested the fixes to backups found it, with `rate_limited_bucket_is_refused`. At 10 requests a second, `copy-backup` and `cluster ledger` always failed.

**Cause.** The new probe of listings sent 20 writes at once, outside the retry that all other requests use.

**Fix.** The writes are ordinary operations, and the listings wait with the same pauses when the store asks. It costs nothing.

**Test.** `a_store_that_limits_its_rate_passes_the_probe`. It was not run on the old code.
