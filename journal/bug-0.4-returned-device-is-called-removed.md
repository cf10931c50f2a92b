# A device whose lost link had come back was refused as removed

**Found by** a model that tested the operator's tools on six nodes. `trust-disk` lost a link or a recovery in the account's shard, while a group's shard kept what the new device had written. The link came back, but the group refused that device for good.

**Cause.** A device set names only who is left. The first one of the new era lacked the device, so the group's shard barred it, and nothing ever lifted such a bar.

**Fix.** From version 5, a device set lifts the bar of a device that the set before it lacked, if both are of one era after a loss. A device whose *removal* was lost is back in the era's first set, so it stays barred.

**Test.** `a_device_whose_link_only_its_accounts_shard_has_lost_writes_again`. **Cost.** After any restore or `trust-disk`, each link reads one more row for each of that account's conversations.

**Left open.** By reading, a device that does not know of the link could end the barred device's chain before the link is back, and nothing lifts that. We have not reproduced it.
