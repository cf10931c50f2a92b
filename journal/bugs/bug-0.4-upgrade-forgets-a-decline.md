# The upgrade from 0.3.0 forgot a decline

**Found by** a model that tested upgrades with the released programs.

**How it showed.** A phone declined its own removal of two devices under 0.3.0. After the upgrade and a restore from an earlier backup, both were barred again, and their removal counted down.

**Cause.** `renew` put 0.3.0's notes of declines on a ballot only if a restore had happened already, and then deleted them in either case.

**Fix.** Every noted decline of a member's removal goes on the ballot, unless the device has voted again since. A home that 0.4.0 has synced has no notes left, so nothing can mend that one.

**Test.** `a_decline_of_0_3_0_goes_on_a_ballot_before_any_restore_unless_a_vote_followed_it`.
