# A store that lies can have a skipped message shown after later ones

## How it showed
The simulator found it, in seed 25751 of `liar` at commit `53d1cd1`. A device with a rebuilt cache showed a sender's first message in a group after that sender's later ones.

## The cause
The store offered the sender's second entry at an old place, with that place's time. The reader began the chain there, took the first entry for history, and showed the later ones.
False places then made the log look rolled back, and the reader read it again. It keeps skipped messages from being shown then, but only those that the store dates no later than the chain's beginning,
since a sender that was rolled back too may use the same numbers and key again. The first entry's true time was after the false one, so it was shown as new.

## Why it is left
[The security model](../docs/security.md) states this limit: a store that claims a loss can make a device show a message that it had skipped. To the reader, the entry looks like a new message from a sender that went back with the store, which must be shown.
The chain's anchor has the hash of the last skipped entry, and would tell in this seed. It says nothing of earlier ones until all between have been read. That was only thought through, and not built.

No deterministic test shows it yet.
