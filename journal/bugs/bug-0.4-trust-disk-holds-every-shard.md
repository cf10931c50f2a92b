# `trust-disk` put every shard in quarantine

**Found by** a model that tested the quarantine. On a whole cluster, the command stopped every account with a sleeping device.

**Cause.** Every shard jumps into the new era, and each jump began a quarantine.

**Fix.** The command looks at the cluster before and after its question, and tells the nodes which shards served both times. Those are spared, unless they have [skipped places](../decisions/skipping-places.md), which marks a start that no replica could vouch for.
A leader that was not told holds its shard. Leaders can't judge this themselves, since the era deposes them all.

**Test.** `trust_disk_holds_no_account_whose_shard_lost_nothing`. **Cost.** One more look at the nodes.

## It then spared too much

A rollback that skipped no places was spared too, so a device whose removal was lost read on. No node can tell such a shard from a sound one. But an operator has no other reason to run the command while every shard serves.
So it then spares none, and says so before its question. The runbook asks for a repeat after an interruption, so a run within an hour of the last is exempt. Refusing instead would have broken scripts that run it on a whole cluster.

**Test.** `trust_disk_keeps_a_removed_device_out_after_a_rollback_that_skips_nothing`. **Cost.** A needless `trust-disk` on a whole cluster holds every account that has a sleeper.

**Left open.** Such a shard is still spared while another waits, or within that hour. So is one that loses its majority in the 5 s for which the word holds.
