# Bug 21: after a restore, a lost removal never comes back

## How it showed

A restore lost a link and a removal. The removed device linked another, so that a link now took two signatures. The lost
link was refused, and with it every fact that descended from it. The remover said that it was current, while the removed
device read new mail. With no thief at all, the same crossing left the approver unable to send or to change its account.

## The cause

A fact that was given back was judged by today's threshold. Receipts (S8) had mended that for the first three days.
Tests of the neighbouring inputs found five more ways to the same end.

| Form | Cause | Fix |
|---|---|---|
| The remover returns after the three days | The fact was judged as a new one again. | A member may give a fact back at any time, if its author is still a member. |
| The thief first writes 70 rotations | A device offered only its latest facts: as many as were lost, and 64 more. | It also offers each fact that the cluster has not shown since the restore, which the receipts' eras tell. |
| A device or contact first heard of the removal 70 facts later | Only the last 64 facts of a page had receipts. | Every fact has one. |
| A device's own link lies over 256 lost facts back | It can't sign in to ask, and offered its latest 256. | It offers twice as many each time. |
| A fact can't come back | The device said that it was current. | It is not current, and `sync` says why. |

## Why not take every receipt for ever

A thief could then keep the receipt of a lost removal of the owner's device, and use it years after its own removal. A
device that was linked and removed after the backup could bring back its link alone. So a late fact needs a member to
give it, and an author who is still a member. A late removal goes through S7, so a thief who is still a member gains
nothing over removing that device afresh. If it would void a device, it counts as a vote: the targets are barred at
once, and go out three days later.

## The tests

`lost_facts.rs` among the simulator's account tests has one for each form. Each failed before the fix.

## What it cost

64 bytes on the wire and a row in the cache for each fact past the last 64 of a page. Commands in the Raft log have a new
kind of origin.

## A late removal whose author is out

This form was first left open. A device that held such a removal was not current, and could not change its account. The store now takes
the removal as that of the member who gives it back, and judges it by S7 as if that member had asked for it today. So a thief gains nothing
by keeping one, and the command in the Raft log names the device that gave the fact. If it is the second removal by a lone device within three
days, it bars its target at once and then takes a second device or the wait, as a new one would.

The old expected-failure test asked for the account to be changed at once in just that case, which S7 rightly forbids. Two tests replace it:
`a_late_lost_removal_whose_author_is_out_comes_back_as_that_of_the_device_that_holds_it` asks for that when no other removal is recent, and
`as_a_second_lone_removal_it_bars_at_once_and_then_takes_a_second_device_or_the_wait` covers the old case.

## A removal with no receipt that voids a policy

[A fix for bug 31](bug-31-policy-silently-undone.md) had the store refuse every new removal that would void a policy. A lost removal from 0.2.0 has no receipt, so it came as a new one, and stayed lost.

A device now sends such facts with `Resubmit`, which says that the cluster has held them. For three days after a restore that waives this one refusal, and everything else is judged as before. A removal in flight still comes by `Submit`,
so bug 31 stays fixed. A thief can make the same claim, but needs as many signatures as a removal takes today, and had the same power before that fix.
`a_lost_removal_with_no_receipt_comes_back_although_it_voids_a_policy` fails without it. The test of the remedy, putting the policy back, now begins after the three days, where that is still needed.

**Cost.** One more request, and one more kind of origin in the Raft log. A device that can't sign in still uses `Submit`.

No fix is possible for a fact with no receipt that misses today's threshold. A thief with that many devices can sign the very same bytes today, so whatever takes the one takes the other.

## A lone removal with no receipt

An independent model tester found this on real processes. One device had removed another under 0.2.0, and a restore lost that. S7 took it for a new removal, and made it wait for a second vote.
No device that held it could give one, since it took the target to be out already. `shares use` built on the waiting fact, and failed too. So the account could neither send nor receive for three days.

The store now knows who says that a fact was lost. A member that is not barred, and that the removal leaves in, thereby votes for it. The recovery key's word counts as a receipt, and
a recovery on a device that holds lost facts signs in with that key to give them back.

A thief gains nothing. Its own word is a vote that it could cast anyway, and an honest device resubmits only what the cluster had admitted under 0.2.0, where a removal was final at once.
A removal that has a receipt never goes this way, since its target may still have a vote.

`a_lost_removal_with_no_receipt_comes_back_from_a_second_device_that_holds_it` and `the_shares_bring_back_a_lost_removal_with_no_receipt_on_the_device_that_holds_it` fail without the fix.

**Cost.** The command in the Raft log names the holder.

If only the author holds the removal, it bars its target at once, and then takes another device's signature, the shares or three days. Until then the author is not current. No fix is possible: a thief can sign
the same bytes after the restore, and would put the owner out before the owner's lost facts were back. The test is `limit_a_lost_removal_with_no_receipt_comes_back_at_once_from_its_author_alone`.

## Where one member's word is less than the policy asks for

That fix did not reach a late removal whose author is out if the account's `revoke` is 2 or more, or if the removal would void another device or a policy. Taking it at once would let a thief spend a kept receipt.
It now counts as the vote of the member who brings it. Its targets are barred at once, and go out when a second device agrees or after three days. Meanwhile they can answer, and the others can outvote that member.
A thief gains less than it had, since a kept removal whose author is still a member is admitted at once.

`a_late_lost_removal_whose_author_is_out_comes_back_although_it_voids_a_device` was expected to fail before. So was `a_late_lost_removal_whose_author_is_out_comes_back_where_removals_take_two`, which asked for the removal
at once. It now asks for the bar at once, and for the removal after a second device or the wait. `the_other_devices_can_outvote_one_that_brings_a_kept_removal_where_removals_take_two` covers the thief.

**Cost.** The device that holds such a removal is not current until then.

## What is left

A device [fetches receipts for its old facts](bug-new-lost-policy-has-no-receipt.md#receipts-for-old-facts) at its first sign-in after the upgrade. A fact of 0.2.0 that is lost before then has none, and is refused if it misses today's threshold. As shown above, no fix is possible. The test is
`limit_a_lost_removal_with_no_receipt_comes_back_where_removals_now_take_two`, which passes if the device is left its receipts.

A late removal also stays out if its target has signed a policy since the restore and has then been removed again. All that it would still do is undo that policy. It bars no one, so no one would be asked to answer a vote, and
one member with a kept receipt could weaken the policy unseen. It comes back once the policy has been changed again by devices that it leaves in.
The store can't tell that member from a thief, so no rule there is right for both. So the device now forgets the fact, as a rebuilt one does, if the members and the recovery key are the same without it.
The test is `a_late_lost_removal_that_would_only_void_a_policy_does_not_stop_its_holder`.

## Attempts to break it

The simulator's mode `aftermath` was written for this: links, removals, policies and new shares, with one-off backups, lost caches, node faults and stolen devices that come first.
No lost link or removal stayed lost in its stories. It found that [facts could come back without their secrets for good](bug-new-facts-stay-without-secrets.md), and the receipt for every fact had
made a second form of that. Its stories all end within the three days, so later returns have only their scripted tests.

A model review compared the two tests above with the one that they replaced. They add a fifth device, and ask for more of the outcome: the target is out, and all agree. In the old test's own case they no longer ask that the sleeper can
change the account at once. It waits for a second device or three days, as S7 has it for any second lone removal. `a_late_lost_removal_whose_author_is_out_outlasts_another_restore` loses the removal a second time, and it came back.
