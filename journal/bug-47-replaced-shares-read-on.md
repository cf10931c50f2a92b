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

The rotation saves a round trip. The wait for the conversations' keys adds 100 ms, and one key record for each busy conversation.

## Attempts to break it

The first case, which decrypts with the old shares, had no test in the project, and it still failed. The store refused the contact's message
under the old key, and the contact sent it again under a new one. But the refused attempt had reached the store, and a node's log keeps
refused commands for a while. A device that goes on running [replaces the keys](who-replaces-a-stale-key.md) of its busy conversations
first, but the command ended before that.

The command now waits for it. The test is `replaced_shares_and_a_copy_of_the_store_open_nothing_that_is_sent_later`.

## Still open

That renewal covers the 256 latest conversations of the last 14 days, of up to 128 accounts each, and only if the command runs to its end. Elsewhere, a
contact who has not heard of the change offers its next messages under the old key before it is told. No device is ever given those attempts, so reading
them takes the old shares and a node's log or memory as well. A removed device can do the same. The test is
`known_issue_replaced_shares_open_a_refused_attempt_in_a_conversation_that_had_been_quiet`.

Renewing more conversations only moves the limit, since the device may die first. Closing it takes a question to the store before every send, which doubles
the round trips, and a store that lies would still answer that the key is good. That was not built.
