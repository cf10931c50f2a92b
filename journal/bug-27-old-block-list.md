# Bug 27: `sync` judged messages by an old block list

**How it showed.** A laptop was away while the phone unblocked someone, who then wrote. No `sync` on the laptop ever
printed that message, and each exited 0. After a block, it printed the blocked account's message. Ordinary traffic was
enough, since read marks give the account's chat with itself a backlog.

**Cause.** `sync` prints while it catches up, and judged each message by the settings that it had so far. The most recent
chat is read first, so the message overtook the setting. What was passed over was never looked at again.

**Fix.** The client has a command, `ReadOwnChat`, that ends once the account's own chat has been read to its end. It asks
that chat's shard alone, and the scheduler reads that chat first. The reader uses it twice.
- Before any batch is judged, the chat must be read as far as this connection knows it to reach. A device that is
  current answers that without a call.
- Before a message is passed over, the shard is asked anew, since the push that tells of an unblocking comes from another
  leader and can be late. If it does not answer, the reader stops before that message, and `sync` exits 4.

**Options.**
- Printing nothing until the whole sync has ended would let any shard that is down hold back every chat.
- Printing nothing while the own chat is out of reach does the same for one shard. So after 3 s the reader warns and goes
  on with the accounts that it does not know to be blocked.
- Setting doubtful messages aside, and printing later ones, does not fit `--after`, whose position is one number.
- A first design remembered that the shard was out of reach, to spare later batches the wait. That would have brought the
  bug back at the end of every outage. Instead one wait covers all that was in the inbox when it began.

**Tests.** `a_returning_device_judges_messages_by_the_latest_blocks` and
`a_message_is_not_passed_over_for_a_block_that_cannot_be_confirmed` in `crates/cli/tests/binary/reading.rs` failed before
the fix. Two tests at the end of `crates/sim/tests/chats/catching_up.rs` check the client's command.

**Cost.** A returning device prints nothing until its own chat is read. A batch with a blocked account's message costs a
round trip. While the own chat's shard is down, new messages can be 3 s late, and a blocked account's message in a shared
group holds back those after it.

**Still open.** A message from an account that another device has just blocked is printed if the block's push is still on
its way, or, with a warning, if the block is out of reach. Nothing is lost by that. The page's notifications don't wait
for the settings.
