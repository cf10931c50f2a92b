# A one-to-one message from the time of a block was never printed

## How it showed
An independent model tester found it, on real processes, with no fault. Alice blocked bob. Bob wrote to her, and then in a group that they share. She ran `sync` and unblocked him.
No later `sync` printed his one-to-one message, although the manual says that it arrives. Without the message in the group, it did.

## The cause
The cluster keeps a muted chat back, but the group's message hints at the earlier one, so the device fetched it. It entered the inbox, and the reader passed over it for good.
A message that crossed the block, or was unread when the block began, fared the same.

## The fix
A reader notes, for each blocked account, the position from which it has passed over one-to-one messages. Once the cluster has confirmed that the block has ended, it prints those before anything newer.
The home's readers share that list in a row. A reader with `--after` carries it in its position, so it can resume at any line.

| Option | Outcome |
|---|---|
| Don't follow hints into a muted chat | It misses messages that cross the block. |
| Put the messages in the inbox again at the unblock | A reader that had printed one before the block would get it twice. |
| A list for each reader | Chosen. |

## The test
`one_to_one_messages_that_were_fetched_during_a_block_are_printed_after_it` in `crates/cli/tests/binary/reading.rs` covers both kinds of reader.

## What it cost
A position grows by a number for each blocked account whose messages wait. The first reader after an unblock goes through the inbox from the first such message. Each batch reads one more row.

## Two readers who race a block or its end
The list is a row in the cache, the home's place is a file, and a reader changed first one and then the other. If a block ended in between while a second plain reader ran, that reader could drop the entry, and the first then
passed over the message, so neither printed it. In other orders both printed it. A model review found that, and a test confirmed it.

The file and the row now both name an *edition* of the list, and a claim counts only under the edition that its reader judged by. To change the list, a reader first writes a new, random edition to the file, provided that the place
has not moved. That voids all claims. It then replaces the row, provided that no one else has. So the place stands still while the list changes, and nobody waits: a reader that finds the two to differ makes an edition of its own.

| Option | Outcome |
|---|---|
| One lock from a reader's verdict until the place has moved | The lines in between go to a pipe, so a stalled reader would stop the others. |
| Write the entry again after the place has moved | It turns the loss into a second printing. |
| Keep the list in the file | The file is not synced, so a power cut would lose the list. |
| An edition in both | Chosen. |

`a_message_is_printed_once_although_two_readers_race_a_block_or_its_end` runs 36 orders, in half of which the slow reader dies between its two writes. It fails if claims ignore the edition.

**Cost.** The file has eight more bytes once a message has been set aside. Version 0.2.0 ignores them.
