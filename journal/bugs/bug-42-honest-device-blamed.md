# Bug 42: an honest device is blamed for a bad key

## How it showed

A change of policy waited for its second signature while a tablet was linked, and was then signed. When the tablet
completed another link, it warned that a device had given it a key that does not work, and advised a removal.

## The cause

The policy's fact stayed on the parents that it was proposed on, so it rightly had no seal for the tablet. The tablet
walked back from its own fact, found that epoch closed, and blamed its author.

## The fix

The tablet still rotates, but warns only if it was a member at that epoch, and so was owed a seal.

## The test

`no_one_is_blamed_for_an_epoch_that_was_proposed_before_the_device_joined`, in the simulator. It holds rotations back,
since one by an older device would open that epoch for the tablet. Without that it passed with no fix, and now it fails.

It cost nothing.

## Attempts to break it

`no_one_is_blamed_in_whatever_order_waiting_changes_cross_a_link` has a link, a removal and a policy wait while a tablet is linked, and then signs them in all six orders, with the other devices' rotations held back and not.
The tablet then completes a link. No device blamed another, and all agreed.

The case of a restore was only read. A device that rejoins after a restore meets epochs that were made without it, and the same condition keeps it from blaming anyone for those.
