# Each sender's chain decides what is shown

## The problem
Entries reach a device by push, by page, by probe and as its own saved answers: late, twice and out of
order. One sender's missing message must not hold back another's. Yet key records and members form one
sequence that all senders depend on, and each record is also a link in its author's chain.

## Options
| Design | Why not |
|---|---|
| Apply the log in order behind one cursor | One withheld entry or fact stops the whole conversation. |
| One queue for each sender, key records included | A gap in the chain of a record's author hides the new key from everyone, so it fails the same way, only less often. |
| **Chains for messages, and a separate walk over records** | Chosen. |

A cursor only says what need not be fetched again. An entry is shown when it is next on its device's
chain; otherwise it is parked on disk, with the reason. Key records take effect on arrival, and their
rosters are verified in their own order. A record that waits for a fact still decrypts for those who were
members already, since a message's own signature says who sent it.

The first simulator run of this code passed 39 of 40 seeds. None of the faults found later was in the
chain rule. They were at its edges:
- An account that has left writes cuts beyond what it may read. Treating such a cut's place as the head
  made the next answer look like a restored store.
- A founder trusted the store's place for the first record, so a lying store could start a chain late.
- A model review found that one device key can be enrolled in two accounts, and vouch as one for history
  forged as the other. It also found that a removed admin could put a member out, after which anyone could
  offer that member a roster as a "join".

## History in two lanes
Reading from the start would leave a long conversation unusable until all of it had loaded. Reading
backwards suits signatures, cuts and key links, but would be a second implementation of every rule. So a
history of over 2,048 entries is split: its last 64 and all that follows are one lane, the rest another,
and each runs the same code with chains of its own. The live lane's first `prev` hash vouches for the other
lane, so a removed device's old messages need not wait for its cut.

## Showing an id once
A row for every id would double the rows of a backlog. Ids are kept in sorted blocks instead. Rising ids,
which is what devices draw, cost one look-up and one row for each sender in a batch. Any other id costs its
own look-up, and the answer is exact either way. The same index makes a caller's key safe to repeat, and
keeps messages from showing twice after the store is restored.

## A key that never opens
The first version held a sender's messages until a repair came. The simulator found stories where none can:
a thief spoils an epoch, and the asker or the only other holder then leaves. That sender stayed silent for
good. Messages now wait 10 s, show as placeholders, and are opened in place by a later repair.
