# Bug 27: `sync` judged messages by an old block list

**How it showed.** A laptop was away while the phone unblocked someone, who then wrote. No `sync` on the laptop ever
printed that message, and each exited 0. After a block, it printed the blocked account's message. Ordinary traffic was
enough, since read marks give the account's chat with itself a backlog.

**Cause.** `sync` prints while it catches up, and judged each message by the settings that it had so far. The most recent
chat is read first, so the message overtook the setting. What was passed over was never looked at again.

**Fix.** The client has a command, `ReadOwnChat`, that ends once the account's own chat has been read to its end. It asks
that chat's shard alone, and the scheduler reads that chat first.
Before the reader prints or passes over another account's message, that shard must have answered since the message came.
The push that tells of a block, or of its end, comes from another leader and can be late. If the shard does not answer,
the reader stops before that message, and `sync` exits 4.

**Options.**
- Printing nothing until the whole sync has ended would let any shard that is down hold back every chat.
- The first fix asked anew only before it passed a message over, and after 3 s without an answer it warned and went on.
  That kept messages flowing with one shard down, but it printed those of an account that had just been blocked. A line
  can't be taken back, and a wait can.
- Setting doubtful messages aside, and printing later ones, does not fit `--after`, whose position is one number.

**Tests.** `a_returning_device_judges_messages_by_the_latest_blocks` and
`a_message_is_not_passed_over_for_a_block_that_cannot_be_confirmed` in `crates/cli/tests/binary/reading.rs` failed before
the fix. Two tests at the end of `crates/sim/tests/chats/catching_up.rs` check the client's command.

`a_message_is_not_printed_while_a_new_block_may_be_out_of_reach` failed with the first fix.

**Cost.** A returning device prints nothing until its own chat is read. Each batch of messages costs a round trip. On a
busy machine, in a debug build, the median from a send to the line of `watch` went from 20 to 23 ms, and 20,000 messages
took 6.8 s before and 6.3 s after. While the own chat's shard is down, `sync` and `watch` print no message of another
account. That includes a `sync` with no network, which used to print what the device already held. `history` still shows
it.

**Still open.** A device that has been removed, or whose own chat holds messages back, warns and goes by the blocks that
it has. So it can print a message of an account that was blocked in what it can't read. No fix is possible for the
first, which may never read the block (P6). For the second, waiting would let a gap in one device's messages delay
everyone's, which P9 forbids. `known_issue_a_device_that_cannot_read_a_block_goes_by_those_that_it_has` shows the first,
and both take the same branch.

The page, like `history`, shows what the device holds. It hides a message, and closes its notification, when the block
arrives.

## Attempts to break it

The first fix fell to an outage, as above. With the second, one device blocked and unblocked an account 25 times while
that account wrote at once in a shared group. Another device's `watch` printed all 25 wanted messages and no other. On
five nodes with only the own chat's shard down, `watch` said `offline`, and printed the waiting message once the shard
was back. A suspended account's `sync` names that cause at once.
