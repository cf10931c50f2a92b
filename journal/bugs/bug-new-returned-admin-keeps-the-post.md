# An admin who had left and returned was the admin again after a restore

The ledger, stamps and repeats that this file describes are gone. [Signed facts](../decisions/groups-on-the-device.md) have replaced them.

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

Nothing. The leaving and the return both come back as facts, and seniority follows from their order. Both expected failures are now plain tests.
