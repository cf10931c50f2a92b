# The only device removed itself, and a link that lost the last place was told nothing

**How it showed.** An account's only device could remove itself, which left only the shares. And of two links that waited
in an account of eleven devices, the one that lost the twelfth place ended with no word of the limit.

**Cause.** A device may always remove itself, and no rule counted who was left. A proposal that can no longer pass is dropped by the store, and its
approver kept no note of it.

**Fix.** The store refuses a fact that leaves no member, unless the recovery key signs it. A device notes the links that it has approved, and warns if one
ends while the account is full. `proposal sign` names the limit too. [Linking and proposals](../decisions/linking-and-proposals.md) describes proposals.

**Tests.** `the_only_device_cannot_remove_itself_and_any_other_can` and `the_approver_that_loses_the_twelfth_place_is_told_even_after_a_restart`.

**Cost.** To retire its only device, an account must first link another.
