# A slow approval sealed today's epoch to a device that was out

## How it showed

Seed 40003098 of `files`, at `1697420c`, broke P6: a device whose removal had been confirmed could decrypt a later message. It was the only failure in over 40,000 stories.

## The cause

In an account whose policy lets one device add another, two devices completed one link at once. The first one's fact was stored, and then voided by a removal of that device which had crossed it. The second was still finding the end of history for the link's note.
It then submitted its own fact, on the old parents, with a rotation over today's heads. In its own trial of that fact, the new key had a grant in force again. So the rotation was sealed to that key, and linked the epoch in use.

The store refused the batch, since the key had joined before. But a node had seen it, and with that copy the device that was out could open later messages. No one who had only the device could.

## The fix

Every new fact leaves through one function, which now refuses to offer a key that the device knows to be out. The user gets the same refusal as before.
`a_slow_approval_seals_nothing_to_a_device_that_has_come_and_gone_meanwhile` fails without it.

A second model ran the seed at `1697420c` with only this change, and it passed. By J3 and J4, nothing but a new grant of that very key can bring back a key that is out, so no other pending fact can have a rotation sealed to one.

## A wrong guess

The first script removed the new device by name. That leaks nothing: a revocation stands whatever crosses it, so the rotation was never sealed to that key. Only a void key can be given a second grant.
