# `trust-disk` put every shard in quarantine

**Found by** a model that tested the quarantine. On a whole cluster, the command stopped every account with a sleeping device.

**Cause.** Every shard jumps into the new era, and each jump began a quarantine.

**Fix.** The command looks at the cluster before and after its question, and tells the nodes which shards served both times. Those are spared, unless they have [skipped places](skipping-places.md), which marks a start that no replica could vouch for.
A leader that was not told holds its shard. Leaders can't judge this themselves, since the era deposes them all.

**Test.** `trust_disk_holds_no_account_whose_shard_lost_nothing`. **Cost.** One more look at the nodes.

**Left open.** A shard is also spared if its machines were put back with their memory, or if it loses its majority in the 5 s for which the word holds.
