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
The row is written just before the home's place moves. By reading, if a block ends in that instant while a second plain reader runs, a line could be printed twice.
