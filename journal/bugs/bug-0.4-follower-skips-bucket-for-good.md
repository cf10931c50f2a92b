# A follower went on skipping the bucket after `skip_backups` was turned off

**Found by** a model that tested the operator's tools.

**How it showed.** After a rolling restart without the setting, the follower had no pieces, and `status` said that it kept up.

**Cause.** The follower read the setting only at its start.

**Fix.** A follower that skips the bucket keeps asking the nodes. Once one with a bucket wants it copied, the follower counts itself as lacking all files, and copies them. A node without a bucket does not count, since every node joins without one.

**Test.** `a_running_follower_copies_the_bucket_once_it_is_no_longer_skipped`.

**Cost.** Such a follower asks for the cluster's status every 2 s.
