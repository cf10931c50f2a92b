# `sync` never printed a message that moved while it waited

**How it showed.** A model review of [bug 27's fix](bug-27-old-block-list.md) predicted it. A laptop held a message that it had
not printed. A restore lost the message, and its sender saved it again under its key. With 6,000 entries to read in the
own chat, `sync` exited 0 without that message in 8 runs of 8, and no later one printed it. With three entries, it was
printed in all 8. It was in `history` either way.

**Cause.** The reader takes a batch from the inbox, waits for the blocks, and then looks each message up in the index by
its place. If the device has meanwhile [moved the message](bug-38-two-seqs.md) to its new place, the reader found nothing
and passed it over. The wait for the blocks made that gap long.

**Fix.** If any message of a batch has no line, the reader takes those positions from the inbox again, and starts over if
one has moved. Reading the inbox after the wait would only have shortened the gap.

**Test.** `a_message_that_moves_while_sync_waits_for_the_blocks_is_printed` in `crates/cli/tests/binary/restore.rs`.

**Cost.** A batch with a setting or a hidden message in it is read from the device's cache twice.
