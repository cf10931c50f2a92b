# A store that lies can have a skipped message shown after later ones

## How it showed
The simulator found it, in seed 25751 of `liar` at commit `53d1cd1`. A device with a rebuilt cache showed a sender's first message in a group after that sender's later ones.

## The cause
The store offered the sender's second entry at an old place, with that place's time. The reader began the chain there, took the first entry for history, and showed the later ones.
False places then made the log look rolled back, and the reader read it again. It keeps skipped messages from being shown then, but only those that the store dates no later than the chain's beginning,
since a sender that was rolled back too may use the same numbers and key again. The first entry's true time was after the false one, so it was shown as new.

## The fix
The entry that begins a chain names the hash of the one before it. The reader now keeps that hash, and takes an entry that has it for a skipped one, whatever its time. That is the case in the seed.
`a_store_that_lies_about_times_cannot_have_the_last_skipped_message_shown_late` fails without it.

It costs 32 bytes and a device's id for each such chain, each time that a log is read again.

## What is left
The fix does not reach the entries before that one, and the test of two skipped messages still fails with it:
`limit_a_store_that_lies_about_times_cannot_have_an_earlier_skipped_message_shown_late`. [The security model](../../docs/security.md) states this limit.

No fix is possible with today's entries. The reader knows the hash of entry 2, and is given entry 1 with a later time, and nothing more. Either the store is holding entry 2 back, or the sender was rolled back with the store and has written a new entry 1.
The reader gets the same bytes in both, and must show the second. It can't wait for entry 2, which that sender may never write. A sender's own signed time would not tell either, since clocks may be set back.
