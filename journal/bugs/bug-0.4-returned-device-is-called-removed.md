# A device whose lost link has come back is refused as removed

**Found by** a model that tested the operator's tools on six nodes. `trust-disk` lost a link or a recovery in the account's shard, while a group's shard kept what the new device had written. The link came back, but the group refused that device for good.

**Cause.** A device set names only who is left. The first one of the new era lacked the device, so the group's shard barred it, and nothing ever lifted such a bar.

**Open.** We built a fix and took it out again. In the commit "Name the devices that a quarantine awaits, and unbar one whose lost link is back", a device set lifts the bar of a device that the set before it lacked, if both are of one era after a loss. A device whose *removal* was lost is back in the era's first set, so it should stay barred.
That passed the test below, and the finder's script three times of three. But it lifts a shard's bar, so a mistake in it would let a removed device write, and no one had tried to break it before the release. A refused device has a remedy, and a readmitted one has none.
By reading, that fix also misses a device whose chain another has ended before the link is back.

**Test.** `known_issue_a_device_whose_link_only_its_accounts_shard_has_lost_writes_again`.
