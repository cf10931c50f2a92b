# Signing one removal put out a new device too

A model that tested accounts found it, on real processes.

## How it showed
With `--revoke 2`, the owner asked to remove her old phone, linked a new one with its help, and signed the removal. Both phones were out.

## The cause
The removal stood on the heads from before the link, so it voided what its target had approved since. The store admitted that from two signers.

## The fix
`proposal sign` makes such a removal afresh, and from version 5 the store refuses the old one.

[The search of disputes](../decisions/searching-disputes.md) finds it under the rules of version 4, as `RemovalOversteps`, and not under those of version 5. `a_stricter_policy_makes_removals_wait_and_a_late_signature_voids_no_device` covers the device.

**Cost.** The first device has to sign again.
