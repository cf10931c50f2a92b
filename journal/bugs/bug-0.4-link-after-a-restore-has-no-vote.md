# A device that was linked soon after a restore had no vote

**Found by** a model that searched the rules of disputes. An account of two devices linked a third within three days of a restore. One of the first two was then stolen, and the other two could not vote it out.

**Cause.** A restore opens a dispute in every account, and in a dispute a device that one voter adds alone gets no vote. That keeps a device whose removal was lost from adding a voter.

**Fix.** Once [two of the backup's devices have checked in](../decisions/roll-call-after-a-restore.md), and while no vote is open and no voter is out, the new device is a voter as at any other time.

**Test.** `a_third_device_that_is_linked_soon_after_a_restore_has_a_vote`. **Cost.** None.

A device that was linked earlier gets its vote at that second check-in (`a_device_that_was_linked_early_gets_its_vote_once_the_second_voter_connects`).

It gets none if a vote is open by then, or if the backup is of version 4. We had wrongly argued that this always looks like a thief and its accomplice. An accomplice does not vote against the device that let it in.
So such a device now breaks a tie against its only approver. `a_device_that_is_linked_after_a_restore_has_a_vote_if_the_thief_votes_first` failed before.
We guessed that a thief could make no use of that, and the longer search showed otherwise. An owner retired her old device from the new one, the thief added its vote, and it was then the only voter.
So the device that breaks a tie takes the loser's vote (`a_thief_who_helps_a_new_device_to_remove_its_approver_is_not_left_in_sole_charge`).

**Left open.** It still has no vote beside its approver, against the third device. That is just how a device whose removal was lost and its accomplice look. Since every restore begins a quarantine, that takes a vote which is open before a second earlier device has connected.
