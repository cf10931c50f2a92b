# An unchanged key was not lent beside a changed one

**Found by** a model that read the tests which had been eased.

**How it showed.** With one disk lost and two damaged, a shard stopped for good although its damaged key had not changed.

**Cause.** A scan was lent whole or not at all.

**Fix.** The lender names the keys that it has written since, and the borrower reads those from its own disk. This needs version 7.

**Cost.** None for a healthy shard.

**Test.** `a_fellow_that_has_flushed_lends_any_kind_of_key_that_has_not_changed` is as it was before it was eased.
