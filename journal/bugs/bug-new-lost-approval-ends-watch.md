# `watch` ends if a restore has lost the device's approval

## How it showed

An independent model tester found it, on real processes. A link was approved, and a restore lost that before the new device had connected. Its
`watch` exited 1 with "this device has not been approved yet". It worked once the approver had synced.

## Cause

The cluster says only that the device is no member. The home never saw the approval, so it can't tell a lost one from none.

## The fix

`watch` now waits in every home that has asked to join and is not approved. It warns once, with both causes, and says `offline`. A decline still ends it.

At first only the message was changed, for fear of a program that relies on the exit. But no program can act on that exit, since it can't tell the two causes apart either, and `status` gives the same answer.
Waiting only after a restore would have needed the era before a sign-in, and would have missed a rollback.

## Tests

`a_watch_says_once_that_its_device_is_not_approved_and_waits_until_it_is_declined` covers the wait. `a_device_whose_approval_was_lost_names_the_restore_and_joins_once_the_approver_syncs` shows that it ends.
