# A proposal that was declined under 0.3.0 was open again after a restore

**Found by** a model that tested upgrades. One more signature completed a removal or a policy that had been declined.

**Cause.** Version 0.3.0 kept a decline only at the store, so no device can give it back.

**Fix.** After a restore, the store lists only signatures that a ballot holds. Devices complete proposals from that list. A query writes nothing, so this needs no new version.

**Test.** `a_proposal_of_0_3_0_is_not_listed_after_a_loss_that_may_have_undone_its_decline`.

**Cost.** In a cluster that has ever been restored, a proposal that has waited since 0.3.0 has to be made again.
