# `watch` ends if a restore has lost the device's approval

## How it showed

An independent model tester found it, on real processes. A link was approved, and a restore lost that before the new device had connected. Its
`watch` exited 1 with "this device has not been approved yet". It worked once the approver had synced.

## Cause

The cluster says only that the device is no member. The home never saw the approval, so it can't tell a lost one from none.

## What was done

The message now names both causes, and says to sync the device that approved. That is no fix: `watch` still ends.

The fix was only reasoned, and not built. `watch` could wait in every home that is not approved, but a program that relies on its exit there would
then hang. To wait only after a restore, the home would have to learn the era before it can sign in, and store it with its offer, which changes the
protocol and a stored format. Nothing is lost, so neither seemed worth its risk.

## Tests

`a_device_whose_approval_was_lost_names_the_restore_and_joins_once_the_approver_syncs` checks the message and its advice.
`known_issue_a_device_whose_approval_was_lost_waits_for_it` shows what stays open.
