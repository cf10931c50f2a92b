# `status` failed for good once a bucket had replaced the follower

**Found by** a model that tested the ledger, with `status_mourns_a_retired_follower`.

**Cause.** A node never forgot that it had been followed.

**Fix.** It reports no follower's lag once all are retired and the nodes back up to a bucket. With no backup at all, `status` still says that the backup has stopped.

**Test.** `a_follower_that_a_bucket_has_replaced_is_not_reported_once_it_is_retired`. It was written with the fix, and the script showed the failure.
