# A block kept a group's lost removal from returning

**Found by** a model that checked a record of requests against the promises.

**How it showed.** An admin had blocked the group's founder, so the backup had the group muted for him. After the restore he synced, and a member whom he had removed since still read new messages.

**Cause.** A device checked no muted conversation whose head was at or past what it had seen. After a loss, any new entry puts the head there.

**Fix.** Once the store has dropped a device's cursor, the device checks each muted group that it has read before.

**Test.** `an_admin_puts_a_removal_back_in_a_group_that_the_loss_has_muted_for_it`. **Cost.** Such a group may be fetched once after a loss.

**Left open.** Muted conversations of two are still not checked. They have no members to lose.
