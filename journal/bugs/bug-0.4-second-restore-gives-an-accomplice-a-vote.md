# A second restore gave an accomplice a vote

**Found by** a model that reviewed changed tests.

**How it showed.** A single backup was restored, and then a follower's. A thief with one of two devices linked another, and the two put the owner out.

**Cause.** To continue the quarantine, the second restore kept the whole [roll call](../decisions/roll-call-after-a-restore.md), so check-ins from before it still gave new devices a vote. Two restores from followers had a like fault: an accomplice with no vote was a witness in the second.

**Fix.** Each restore has its own roll call, and only a release from quarantine carries over. Only the check-ins of voters give a vote.

**Test.** `check_ins_after_an_earlier_restore_give_no_accomplice_a_vote`. **Cost.** Devices check in once more.
