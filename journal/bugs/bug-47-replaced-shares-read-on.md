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
refused commands for a while. A device that goes on running [replaces the keys](../decisions/who-replaces-a-stale-key.md) of its busy conversations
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

## Redacting at the leader

The renewal does not reach beyond the 256 latest conversations, or those of over 128 accounts, and a suspended account can renew nothing. There, a connected contact offers its next message
under the old key. It was refused, but only after it had been logged, so every replica and the backup kept it.

| Option | Outcome |
|---|---|
| Ask the store before each send that follows a pause | Not built. Nearly every send follows one, so it doubles the round trips. |
| The leader answers a stale entry by itself | Not built. A refusal also chooses who writes the next key, and a repeat of a saved message must be answered as saved. Both need the log. |
| The leader empties the entry, and proposes the rest | Chosen. It needs no new command. |

An emptied entry has a wrong signature, so it must never be saved. A message can't be, since a stale key never becomes current again. A key record could be, since the epoch that it names may be on its way
to the shard. So the leader blanks that seat too, and the record is refused with the roster that holds by then.

We had turned this down twice, because quiet conversations are not in the leader's memory. Their entries now wait in order while another thread reads the disk. Applying them needed the same row anyway.
The leader also decodes each command once more, and reads a key record's standings twice. Neither cost was measured.

The tests are `no_text_under_a_removed_devices_key_is_logged`, `shares_that_are_replaced_under_a_suspension_open_nothing_later_in_the_log` and `a_key_record_that_a_removed_device_could_open_is_logged_without_its_title`.

## Telling the contacts

A contact that stayed connected was not told of the change, so it offered a message under the old key long afterwards. So did one that had been away and had caught up, unless the key had been renewed.

| Option | Outcome |
|---|---|
| A notice that is pushed and not stored | Not built. It reaches no one who is away, so every first send of a connection would have to ask. |
| The store writes a marker into each conversation whose key it makes stale | Chosen. Pushes, catching up and the search for gaps carry it as they are. |

A marker proves nothing, so it only has the device ask before it sends. It has the time of the entry before it, which keeps the order of the list of chats. Commands of earlier versions write none, so their logs replay as they did.
It costs one entry in each conversation at each new epoch, unless the key is stale already. That was not measured.

We had believed that a process which had just started was safe, from 40 runs. Those had a renewal. Without one the new test failed, so such a process now asks first unless it has heard what has moved and has read that conversation.

The tests are `a_contact_is_told_of_a_stale_key_although_a_suspension_keeps_it_from_being_renewed` and `a_contact_remembers_across_a_restart_that_it_was_told_of_a_stale_key`.

An account that had muted the conversation missed the marker. Pushing it would have had the device fetch all that was muted, to fill the gap before it. So the store only makes that account's devices ask what has moved,
as it does when a block ends. They keep the muted head, and ask before a send while they have not read that far. The test is `a_contact_who_has_muted_the_conversation_is_told_of_a_stale_key_too`.

## What no design closes

A sender who can't have heard of the change yet acts as if there were none, so the nodes that carry its offer see it in memory. A leader that has not heard of the change logs it: one that has yet to be told,
before the change is confirmed, or one that has just been deposed and does not know. The backup never gets the second kind, since that is not committed.
