# A receipt reached a blocked account

**Found by** a model that tested groups.

**How it showed.** `read` on a device with a long backlog sent a receipt to a group to which a blocked account had just been added.

**Cause.** The app checked the members, and the device then read on and sealed the receipt to the new ones.

**Fix.** The app tells the device whom it blocks, and the device checks the members as it seals a receipt or word of typing. [A profile picture](bug-0.4-profile-goes-to-the-wrong-people.md) is checked in the same way.

**Test.** `no_signal_reaches_a_shunned_account_that_joins_while_it_waits`.

**Cost.** One more local command for each batch of receipts.
