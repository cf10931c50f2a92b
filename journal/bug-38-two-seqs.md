# Bug 38: one message has two `seq`s

## How it showed

A message was saved and shown, its answer was lost, and the cluster was restored. The sender saved it again. Its reader
kept it at 3, and other devices had it at 4294967297.

A later check from outside found a second form. All disks were put back while a device held only a part of a conversation.
The old messages that it read afterwards sorted after all that it held, and their deletions missed them.

By reading, read marks also went wrong after 255 restores.

## The causes

A reader dropped any entry whose id it knew, wherever it lay. And after a rollback it added 2^40 to every message that it
recorded, so that new messages would sort after lost ones, even if the message was older than the fork.

## The fixes

**A known id in a later era moves its message.** The old place forwards to the new one, so a reader that had yet to take
it from the inbox gets it once. `Message::former_seqs` tells the app, which moves the post with its edits, reactions and
deletion. The sender could have given up instead, but it could then answer neither `saved` nor `refused` truthfully.

**A message keeps its place after a rollback if it is older than the last one held.** The device does not know where the
log forked, since it keeps only its first and last checkpoints. A ladder of checkpoints would narrow that down, but would
make every log's row and every `Check` larger, and still be inexact. So the store's times decide. If its clock was put back
too, a new message can sort among the lost ones, where its displayed time also puts it. Once one entry has counted as new,
all later ones do.

**A cluster refuses its 256th restore.**

## A bug found on the way

A rewind forgot which placeholders waited for a key, and the entries were then dropped as known. So after a restore a
placeholder never opened, even when its key was repaired. It now waits again, or opens at once.

## The tests

Each of these failed in the simulator without its fix:

- `a_message_that_is_saved_again_after_a_restore_has_its_new_seq_on_every_device`
- `a_rollback_leaves_the_messages_that_a_device_had_yet_to_read_in_their_places`
- `placeholders_still_open_after_their_log_has_been_read_afresh`

`a_message_that_moves_leaves_nothing_behind_and_stays_deleted` covers the app's pages.

## What it cost

A byte in each message's row, a new table in the cache, and a new field in `Message`. A log that is read afresh costs one
look-up for each message.

## What is left

- The old place is looked for among the last 16,384 messages of earlier eras. A keyed send that is repeated from further
  back keeps its old `seq` there.
- A reply that quoted the old place shows no excerpt.
- After disks are put back with no restore, devices that saw it give later messages a `seq` that is higher by 2^40 than
  other devices do. They may also show as new some messages from before they were linked.
  `known_issue_a_message_has_one_seq_on_devices_from_before_and_after_a_rollback` shows the first of these.
