# Bug 29: `sync` counted messages as shown that it had never written

**How it showed.** In four ways.
- Each `sync` to a full disk lost one message.
- On a non-blocking pipe, long lines were cut and lost. `send --lines` stopped at a non-blocking input that was empty.
- A restart of the computer in a backlog left up to 512 messages unshown, in silence.
- A message that was printed as `unreadable` was never printed again once its key had been repaired.

**Causes.** A line is claimed before it is written, so that no two readers print it, and a claim was for good. `EAGAIN`
counted as a failure. After a restart, all that was reserved counted as printed. A repair added the message to the list
that the index reads, but not to the inbox.

**Fix.**
- A line that was not written to its end is given back. A claim now names the line before it, so a second reader can't
  go past one that was given back. If that reader has gone past already, the first warns.
- Output and input wait with `poll`, and go on.
- The file `shown` of an earlier boot still says how far printing had surely come. The messages from there to the end of
  the reservation are named in a `missed` event, which is printed before the file is renewed.
- The inbox notes when it has handed out a placeholder. That position then stays a placeholder, and the repaired text gets
  a new one. A message that is repaired before anyone reads it keeps its place.

**Options.** Holding the file's lock while a line is written would let one stalled reader stop all others. An fsync for
each line would end the doubt after a restart, at the cost of a disk's latency for every message. Lowering the reservation
at a clean exit races with a second reader that relies on it.

**Tests.** In `crates/cli/tests/binary/crashes.rs`: `a_sync_that_cannot_print_loses_nothing`, which replaces a test that
allowed the loss of one line, `a_full_output_that_does_not_block_is_waited_for` and
`messages_that_a_restart_of_the_computer_leaves_in_doubt_are_named`. Also
`a_reader_that_was_handed_a_placeholder_gets_the_text_once_it_is_repaired` in `crates/sim/tests/chats/keys.rs`, and unit
tests in `crates/app/src/shown.rs` and `crates/cli/src/input.rs`.

**Cost.** A new event. A line that was cut is printed again whole. A repaired text comes out of its sender's order, under
the id that its placeholder had.

**What remains.** A kill between the claim and the write loses that one line, and says nothing. Showing at most once
allows no other outcome than some loss there.

## Attempts to break it

Sixty messages of up to 41 KB were read by five runs of `sync` to a full disk, and then by fourteen whose reader took
nothing until SIGTERM had come. Each message was printed whole exactly once, in order. Both first cases pass. The
restart of the computer and the repaired key were only read.
