# A device was stuck behind a lost policy from 0.2.0

An independent model tester found it, on real processes.

## How it showed
Under 0.2.0, two of four devices set a policy. A restore with the new version lost it, and only its last signer held it, which had not connected since the upgrade. Two other devices then raised `grant` to 3.
When the holder came back, every `sync` of it exited 4, and its sends and `rotate` were refused. It could still read, and the other devices were not affected. That happened in five runs of five.

## The cause
A fact from 0.2.0 has no receipt, so the store judges it as a new one (S8). It has two signatures, the account now asks for three, and no one can add a signature to a finished fact. A device that holds a fact which the store lacks is not current.

## The attempt that failed
The later policy outranks the lost one, so the lost one changes nothing. We had the store admit a policy that a holder calls lost, if it changes nothing and the three days after the restore are not over. The device then carried on.

But a fact that changes nothing today can still outrank one that is yet to come back. One stolen device could sign the policy in force alone, on the view of a time when one signature was enough, and call it lost.
A stricter policy that the restore had really lost then came back with no effect: `grant` ended as 2 and not 3. That is worse than the wait, so we took the change out. `a_thief_cannot_outrank_a_lost_policy_by_calling_the_one_in_force_lost` fails with it.

## The fix
The store now admits such a fact under a narrower rule, which leaves the reduction as it is. The fact must change nothing and name no restore, and every policy beside it must name one. So it can outrank nothing that was set since (J5).

A removal that comes back could still void the later policies, and the fact would then count. So it must also be one that the store would have taken just after the restore: it follows every earlier policy, and has as many
signers as the last of those asks for. That number is not lowered for an old view with few members. Last, it takes two signers, and all must be members that are not barred. Otherwise a thief in an account that once had a `grant` of 1
could write such facts at will, and each would cross the owner's waiting changes of policy.

`a_lost_policy_with_no_receipt_comes_back_although_the_grant_has_been_raised` failed before. `a_thief_that_kept_a_signed_policy_gets_it_in_only_where_later_ones_outrank_it` tries the limits, and the test that sank the first attempt passes.

**Cost.** A thief who kept a proposal from before a restore, with all the signatures that it then needed, can have it admitted with no effect. Until `grant` was raised, it could have had it admitted with effect.

## A policy that the rule leaves out
A lost policy with a single signer, with fewer than the `grant` of its time, or with a signer who is out or barred, still stuck its holder. A single signer can't be told from a thief, so the store must refuse it.

Its holder now gives it up, as it already did a lost removal that would only void a policy. It goes on from the cluster's facts if the lost ones are rotations and policies that name no restore, if a policy
that names one has been set, and if the members, the shares and the policy are the same without them. The store's rules are unchanged, so a thief gains nothing.

`a_lost_policy_with_one_signer_is_given_up_once_the_grant_has_been_raised` was an expected failure.

**Cost.** If a removal later voids the newer policy, the account falls back to the backup's policy, and not to the one that was given up.

## A lost link does the same
Another independent model tester found that a lost link from 0.2.0 sticks its last signer in the same way, and leaves the new device out. That happened in three accounts of three. A lost policy that such a link follows stays stuck with it.

We tried the same rule for a link, within the three days after the restore: it names no restore, it has as many trusted signers as the `grant` of its time, and every later policy names a restore. Both devices then carried on.
But a link is not harmless, as an outranked policy is. With no receipt, the store can't tell a lost one from one that it never admitted. A stolen device kept a link with two signatures, which the owner had declined, and got it
past a `grant` of 3 by calling it lost. That is worse than the wait, so we took the change out. `a_link_that_was_never_admitted_does_not_get_past_a_raised_grant_by_being_called_lost` fails with it.

`limit_a_lost_link_with_no_receipt_comes_back_although_the_grant_has_been_raised` shows the bug. Setting `grant` back mends it (`a_lost_link_with_no_receipt_comes_back_once_the_grant_is_as_it_was`), and the stuck device's warning now says so.

## Receipts for old facts
A node gives a receipt with every fact, whichever version wrote it, but a device never fetched a fact twice. So these forms lasted for as long as a backup of 0.2.0 might be restored.
A member whose first or second fact has no receipt now fetches its account's facts again when it signs in. That replaces the separate call for the first fact's receipt.
`a_link_gets_its_receipt_at_the_next_sign_in_and_then_comes_back_past_a_raised_grant` failed before. A contact's old facts are not fetched again, so those wait for one of the account's own devices.

All the forms above now need the loss to come before that sign-in. No design gives such a fact its effect, as the two attempts show.
