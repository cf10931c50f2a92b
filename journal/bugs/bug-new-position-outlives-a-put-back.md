# A bot's position was accepted by a home that had been put back

## How it showed
An independent model tester found it, on real processes, in about one put-back of eight. A bot's home was put back from a copy, and fetched three chats again in another order. The bot's last message had the same number as before,
so `--after` said no `reset`. It skipped a message that the bot had never seen, and repeated another.

## The cause
A position named one message, and said nothing of what lay before it.

## The fix
The inbox keeps a running checksum of its messages' places, and a position's second part is mixed with it. A home that has the same messages in the same order still accepts the position, which is then right.
A random mark for each process would have reset that one too. Entries that 0.2.0 wrote have no checksum, so their positions stay as they were.

## The test
`an_inbox_that_is_refilled_in_another_order_has_other_trails` in `crates/sim/tests/chats/homes.rs` stages the two orders.

## What it cost
One small hash when a message is filed or read, and five bytes for each block of the inbox. The checksum has 32 bits, as the part of the id had.
