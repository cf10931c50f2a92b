# Bug 31: a removal, or new shares, silently undid a stricter policy

## How it showed

1. A removal waited for a signature. Its target then signed a stricter policy. When the removal was completed, the
   policy was the old one again. A thief could plant such a proposal for its own removal.
2. `shares replace` and `policy set` ran at the same time on two devices. Both exited 0, and about half the time the
   policy was the old one.

## Cause

1. A removal voids what its target signed outside the removal's past (J4). Devices avoided old proposals that would void
   a *device*, but never compared the policy.
2. A replacement is a `PolicyChanged` that repeats the policy which its author saw. Of two at the same depth, either wins.

## Fix

1. `device remove` passes over a proposal that would change the policy, and `proposal sign` makes that removal afresh
   on the present heads. The store refuses any new removal that would change the policy, which covers a policy that
   lands while the removal is in flight. That gives a thief nothing: whoever can change the policy can remove devices too.
2. A replacement must leave one head, so its author always learns of a crossing fact before it is admitted. If the
   policy has changed, it now writes the replacement again, where it used to merge.

Letting a replacement set no policy would be cleaner. But it changes the reduction of facts that 0.2.0 has stored, and
so the roots that devices compare.

## Tests

In the simulator: `a_policy_that_is_called_done_outlasts_new_shares_that_cross_it`,
`a_removal_that_has_waited_does_not_undo_a_policy_that_its_target_signed_since`,
`a_thief_cannot_plant_a_removal_of_itself_that_undoes_the_policy` and
`a_removal_in_flight_does_not_undo_a_policy_that_is_called_done`.

## Cost

Such a removal needs its signatures again. So does one that was fetched from 0.2.0 and then lost in a restore, if it would void a
policy, since it has no receipt and looks new. A removal that a restore lost still voids what its target has signed since,
as it should.

## Attempts to break it

The store's check was off for three days after a restore, for the sake of lost facts with no receipt. A removal in flight then
undid a policy that had been called done. The exception is gone, since a refusal can be mended and a silent loss can't. The test is
`a_removal_in_flight_does_not_undo_a_policy_soon_after_a_restore_either`.

Taking that exception away has a cost, which a later attempt showed. A removal with two signatures and no receipt is lost in a restore, and its target then signs a change of policy. The removal used to come back
within the three days. It was then refused, and the devices that held it were not current and could not change the account. Removing the target again does not free them, since the lost fact would still void the policy. Setting the policy back as well does
(`a_late_lost_removal_with_no_receipt_comes_back_once_the_policy_is_as_it_was`). With a receipt the removal comes back by itself.

Putting the exception back lets that removal in, and is the old bug: the store gets the same request for a lost removal with no receipt as for one in flight. Telling them apart takes a new request, and [that has since been built](bug-21-lost-facts-stay-lost.md#a-removal-with-no-receipt-that-voids-a-policy).
