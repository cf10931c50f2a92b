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

A second model review found that a repeated command renewed nothing. The renewal began only when a process saw the epoch change, so
after a kill the repeat exited 0 with the old keys in place. By reading, a shard that heard of the change late was passed over too. The command now
runs a renewal of its own once every shard has been told, and that one has no limit of age. It costs one more question for each of up to 256 conversations. The tests are
`a_repeated_replacement_renews_the_keys_wherever_the_first_stopped` and `a_replacement_renews_the_key_of_a_conversation_that_had_been_quiet`.
Both failed before, the second as the test of an open form. A contact whose process started only afterwards offered nothing under the old key, in 40 runs.

## Still open

A contact whose process kept running while it was offline sends as soon as it has signed in, before it has fetched the new key. So the first review's
claim, that the renewal protects every recent conversation, was too wide. Nor does the renewal reach beyond the 256 latest conversations, or those of over 128 accounts, or
go on once the command's time is up. In all of these the contact offers its next messages under the old key before it is told. No device is ever given those attempts, so reading
them takes the old shares and a node's log or memory as well. A removed device can do the same. The test is
`known_issue_replaced_shares_open_a_refused_attempt_of_a_contact_who_was_offline`.

Renewing more conversations only moves the limit, since the device may die first. A question to the store before every send would double
the round trips, a message could still cross the replacement on its way, and a store that lies would still answer that the key is good. That was not built.

Nor was a narrower idea, that a device which has been offline should catch up on a conversation before it sends there. It would delay the first send after every reconnection, and leave both the message that crosses and the keys that no one has renewed.
A leader that refused stale entries before logging them would keep them off its disk, but not out of its memory, and the promise is against whoever holds the store.

An independent model tester found that a suspended account renews no key, since it may write no key record, and that the command still exits 0. `known_issue_a_replacement_under_a_suspension_renews_the_keys` shows it.
No fix was built. The device would have to remember the renewal until the suspension ends, and a contact may send before then. Repeating the command afterwards does renew them, as `a_replacement_that_is_repeated_after_a_suspension_renews_the_keys` shows.
