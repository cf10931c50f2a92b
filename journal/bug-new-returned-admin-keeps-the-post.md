# An admin who had left and returned was the admin again after a restore

## How it showed

An independent model tester found it, on real processes. After a backup, Ada leaves, and Bob, who is then the admin, adds her again. A restore loses both changes.
Ada was then the admin for good, with no warning, although every device connected. Version 0.2.0 does the same.

## The cause

A device keeps each account's latest change, and repeats those that the log contradicts. Ada's latest change is a joining and the log seats her, so nothing seemed lost.

## The fix

A device already keeps each signed leaving, and the order in which the present stays began. If that order makes its own account the admin, and it is the successor at the store,
it now gives the admin's leaving back. It is then the admin, and repeats her return as it would any lost joining. The store's rules for a `GivenBack` are unchanged.

`an_admin_who_left_and_returned_does_not_get_the_post_back_by_a_restore` fails without the fix, and the tester's script passes with it. `an_admin_who_returned_and_has_succeeded_again_keeps_the_post` guards the case in which the post is rightly hers.

**Cost.** Two more entries after such a restore. Between them Ada is out, so she is not sent what is written in that moment. If Bob's device stops just then, she waits for a device of his.

## What is left

The store takes no leaving back once the admin has written a key record, for the reason that [the attempt to lift that](bug-60-departed-admin-returns.md#what-is-left) showed. So Ada keeps the post if she changes the group, repeats another lost change or renews its key before Bob's device connects
(`known_issue_an_admin_who_left_and_returned_loses_the_post_although_it_writes_a_key_first`). She also keeps it if version 0.2.0 wrote her leaving, if Bob's device never saw it, or after a rollback, whose dates can't give the order.
And any other member who left and returned gets their old place in the line of succession back (`known_issue_a_member_who_left_and_returned_does_not_get_its_seniority_back_by_a_restore`).

Two ways to cover those were rejected without being built. Ada could repeat her leaving herself, but she can't know that her successor has seen her return, and if he has not, she is out for good. The admin could remove and add again each member whose stay is too old,
but all who joined later would have to follow to keep the order, and each would miss what is sent meanwhile. Both risk a member's place or messages to mend an order.
A device can't mend the order for itself either. The store and every device work out the successor from the order in the signed records, and a record may not reorder its members. Allowing that would change the protocol, so it was not built.
