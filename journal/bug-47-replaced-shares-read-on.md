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

## A contact who was offline

Its running process sent as soon as it had signed in, before it had fetched the new key. A device that has reconnected now asks the conversation's shard first, until it has caught up or 10 s have passed.
That costs such a send one round trip. The test is `replaced_shares_open_no_refused_attempt_of_a_contact_who_was_offline`.

## Still open

The renewal does not reach beyond the 256 latest conversations, or those of over 128 accounts, or go on once the command's time is up. There, a connected contact offers its next messages
under the old key before it is told. No device is ever given those attempts, so reading them takes the old shares, or a removed device, and also a node's log or memory, or the backup's copy of the log.

We weighed these, and built neither.

| Option | Why not |
|---|---|
| Ask the store before each send that follows a pause | Nearly every send follows one, so it doubles the round trips. A message could still cross the change. |
| The leader drops a stale entry's ciphertext before it logs it | It would decode every append twice. The quiet conversations that matter are not in its memory, so it would also wait for the disk before it proposes, or reorder a pipeline. |

An independent model tester found that a suspended account renews no key, since it may write no key record, and that the command still exits 0. `known_issue_a_replacement_under_a_suspension_renews_the_keys` shows it.
No fix was built. The device would have to remember the renewal until the suspension ends, and a contact may send before then. Repeating the command afterwards does renew them, as `a_replacement_that_is_repeated_after_a_suspension_renews_the_keys` shows.
