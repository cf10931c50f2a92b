# Bug 47: replaced shares decrypted later messages

## How it showed

`shares replace` exited 0, and no other device was online. With a copy of the store, the old shares opened a message
that a contact sent a minute later.

## Cause

The old recovery key writes the replacement, so it knows that fact's epoch. Until a device rotates, the store goes on
publishing the epoch from before, and withholds the replacement from contacts. The command ended before the rotation.

0.3.0 had made the command wait for the rotation and for confirmation. A process that died in between still left the
account in that state, for as long as no device came online.

## Fix

The device's rotation now travels in the same batch as the replacement, so the store takes both or neither. A barred
device can't rotate, so its replacement still goes alone, and is not called confirmed until another device has rotated.

## Test

`once_the_shares_are_replaced_contacts_have_a_new_key_whenever_the_device_dies` kills the command at every step.

## Cost

None. It saves a round trip.
