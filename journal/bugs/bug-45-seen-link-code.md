# Bug 45: anyone who saw a link code could have it let in their own device

## How it showed

In the simulator, a stranger who had seen a code pushed the real offer out of its shard with 4,096 others, and left an
offer with his own key under the same code. The owner approved her own device's code, and the stranger was a member.

## Cause

The code was only a random key. It said nothing of which device it stood for, and the first offer under it won only
until it was evicted, lost in a restore, or replaced by a store that lies.

## Fix

The code is now the first 16 bytes of a hash of the offer, which holds a random salt, and the approver checks that. To
swap the device takes a second preimage of 128 bits. The salt keeps the store from working the code out, and with it
the label, from the device's public keys.

The stranger can still put junk in the offer's place. The approval then fails and says to run `link` again. That used
to give the same code for ever, so a repeated `link` now draws a new one if the stored offer is not its own.

Having the waiting device compare the stored offer with its own was not enough: it may be off, and a store can lie to it.

## Tests

`someone_who_saw_a_code_cannot_put_another_device_behind_it` in the simulator, and
`a_code_opens_no_offer_but_the_one_that_it_was_made_from`, which forges an offer of the new form.

## Cost

The offer's format changed. A code that 0.2.0 printed is not accepted, so such a device runs `link` again. A repeated
`link` takes one more call.

## Attempts to break it

A repeated `link` opens the stored offer with its own code, as the approver does, so junk under that code leads to a new one.

The simulator's test forged only an offer of the old form, which no longer decodes at all. It now also forges one with a salt, and one with bytes after the salt, each under the
right key and in the real offer's place. Each is refused, and the owner's device then links with a new code. The stranger also approves the code from an account of his own, which
is refused. No fault was found.
