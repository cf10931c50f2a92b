# A device was current too early after a split, or throughout one

**Found by** a model that tested delivery, with `watch_says_online_before_the_missed_messages` and `muted_group_leaves_a_cut_off_device_current`.

**Cause.** The node's word that a silence had ended made the device current, although the missed messages came later. A muted group did not count as something that the device needs.

**Fix.** That word only makes the device ask, and a complete answer makes it current. Only devices that were cut off ask, and the node's notices are paced. A muted group counts. The device still decides by its cache whom a silence concerns.

**Test.** `only_a_complete_listing_ends_a_silence` and `a_device_that_is_cut_off_from_a_muted_groups_shard_is_not_current`. They were written with the fix, and the scripts showed the failure.
