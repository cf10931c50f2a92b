# An account of 0.2.0 did not return after a restore

## How it showed

An independent model tester found it, on real processes. An account was made under 0.2.0 after the last backup. The cluster was
upgraded, and that backup was restored. Every command then said that the account was lost and needed an invitation, even if the
device had synced under 0.3.0. A `signup --invitation` in that home failed with the same words.

In a second form, the home had run nothing but `signup`. Its commands waited out their time and blamed the network.

## Cause

A lost account returns on the receipt for its first fact. Version 0.2.0 gave no receipts, and a device does not fetch a fact twice. So
the device offered the fact as a new sign-up, with no invitation. A `signup` in a home that has an account ignored its invitation.

In the second form, the device has nothing to offer. The sign-up of 0.2.0 kept the first fact without its seals, which only a later
command fetched.

## Fix

A member [fetches receipts for its old facts](bug-new-lost-policy-has-no-receipt.md#receipts-for-old-facts) when it signs in.

A home that first connects after the restore can get no receipt. There, `signup --invitation` now sends the same first fact with the
code, and the error says so. It does that only once the account is found to be lost, so a repeated sign-up spends no code. It exits 0 and
prints the status, since the shares are the old ones.

In the second form, the device gives the first fact back without its seals, which the store now takes. We had ruled that out, because the shares could not open the first epoch.
But the device then rotates, and the new epoch is sealed to the shares and links to the first. Mail that comes before that rotation can be read only by the device until it is made.
No loss is reported while the device is signed in, since a late denial could
otherwise outlast the sign-in that ends it.

The first version read the receipt at each sign-in, and `stored_data_of_every_format_still_opens` failed. Its fixture from an early build of 0.3.0
holds receipts in a layout that has since changed. The sign-in now only looks whether there is one. By reading, such a home still reports a damaged
record when a restore makes it read one, as it did before. No released version wrote that layout.

## What stays open

A home that first connects after the restore needs an invitation, where the cluster asks for them. Nothing tells its first fact from a stranger's.

## Tests

`an_account_with_no_receipt_gets_one_at_its_next_sign_in_and_returns`, `a_lost_account_with_no_receipt_returns_with_an_invitation` and
`a_lost_account_returns_from_a_home_that_only_signed_up_under_0_2_0` fail without the fix. `a_repeated_sign_up_spends_no_invitation_on_an_account_that_is_not_lost`
guards the ordinary path.

The tester's case was run again with homes and a backup of 0.2.0. The account returned by itself if it had synced under 0.3.0, and with the
invitation if it had not.

## Cost

A home of 0.2.0 fetches one page of its facts again, once. `SignedUp::shares` is empty when a sign-up has brought an account back.
