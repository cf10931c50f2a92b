# Bug 11: a thief could overwrite the shares that friends keep

## How it showed

A thief with one of the owner's devices sent each keeper another share, or any bytes at all. `shares reveal` then
printed only those, and the account could not be recovered. A thief with a *keeper's* device could pin junk for good,
with a note that claimed a huge place.

0.3.0 had made `shares entrust` refuse a second share for the same friend. That hid the bug from the command line, but
a thief can use the library.

## Cause

The keeper's index held one share for each owner, and the latest won. Only the sender checked anything.

## Fix

- Every share is kept, in a row of its own whose key is a hash of all that the note says. So nothing can replace
  anything, and many shares don't swell the index's head. Anything over 4 KiB is no share, and is ignored.
- `shares reveal` and the page show all of an owner's shares, oldest first, each with the cluster's date. They leave out
  what does not open or is no share. `shares held` still has one line for each owner.
- Recovery looks for a quorum among whatever it is given, by the digest that a set's shares carry. So the owner can paste
  all that the friends hand back. If two sets both have a quorum it refuses, since the other may lead to a thief's
  account. The dates then tell them apart.

A bounded list was the first plan. But whichever end it drops, a thief can flood it: before the owner entrusts, or after.

The sending device is not shown. A share that was saved again after a restore does not carry it, and the date is enough
to tell what came after a theft.

## Tests

`nothing_that_a_thief_sends_takes_a_share_from_a_friend` uses the library as both thieves, against real processes.
`a_quorum_is_found_among_forged_shares_and_those_of_other_sets` is pure.

## Cost

`shares reveal` can print several lines, of which the last is the latest, as the only one was before. The index is
folded anew once, which also brings back shares that 0.2.0 had hidden.

## Attempts to break it

Shares were entrusted with 0.2.0 to a plain home, one under a key and one under a passphrase. After the upgrade each friend revealed
its share, also after `protect` and on a recovered device, and two of them recovered the account. The search for a quorum was only read.
A thief can still bury a share under so many others that the owner must pick by date, but it can't take one away.
