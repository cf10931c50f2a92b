# A removal from a group is called confirmed after a restore has lost it

## How it showed

An admin removed a member, and the cluster was restored before the confirmation. Another device of that admin, which had
not seen the removal, left the group. The first device then said `confirmed`, and the member was still there.

## The cause

A confirmation waits until the device has put back the changes that the store lost. An account that has gone can put
nothing back, so it stopped waiting, which is right only for its own leaving.

## The fix

If the account was a member during the wait, has gone since, and the store lists someone whom the device saw depart, the
change stays unconfirmed. The removal itself comes back only if the new admin saw it, or repeats it.

## The test

`a_lost_removal_is_not_confirmed_once_the_admins_other_device_has_left_the_group` fails without the fix. It cost nothing.

## Attempts to break it

A script put the restore and the leaving later, while the confirmation waited for the backup. The change ended as unconfirmed, which is right.
