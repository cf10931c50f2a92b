# Hints that cover what was saved, not what was sent

## The problem
If a device's message was saved before it began another elsewhere, every reader of both must show them in
that order. Conversations live on different shards, and a sender must not wait on one to send in another.

## Options
- **Hint at the latest saved message.** Enough only if sends never overlap. With two in flight at once, the
  later one's hints don't name the earlier, so a third that names only the later lets the earlier fall behind.
- **Hint at every conversation's latest.** Right, but each message would store dozens of hints.
- **Hint at what a reader would not already wait for.** Chosen.

A device keeps one mark for each conversation and set of readers: when its latest message there was sealed,
and when it was saved. A mark covers, for its own readers, every mark saved before it was sealed. A new
message names the marks that are not yet covered for some reader. Readers are those of the mark's generation,
so a later join or leaving can't break the argument.

## What went wrong
The rule was right, and the marks went missing in four ways.
- Chaos runs showed 24 cases of wrong order in two runs, all after a long outage. The guess was that a resent
  copy claimed the cover of its later hints. In fact the answer had been lost, and the device had learned of
  the save by reading its own entry back, on a path that left no mark.
- With a full disk, the vault's commit can succeed and the cache's fail. The send was reported saved and its
  mark was gone. Marks moved to the vault, into the same write that ends the send's note.
- The black-box check deleted a cache between two sends. A mark must carry its own readers, since the roster that
  it pointed to is gone.
- A folder put back from a copy has no marks for what was sent since. After a start, the first message now waits
  for the first catch-up, which finds those. That left a hole for long backlogs, which was [closed later](#a-rewound-folder).

## A search for broken links
Leaving hints out is sound only if every message that is relied on really makes its reader wait. After
[the end of history](end-of-history.md) proved to be one place where it did not, each other way of breaking the chain
from C through B to A was written as a script (`crates/sim/tests/chats/order.rs`).

| Case | Before | Now |
|---|---|---|
| The reader had left B's conversation, was removed before or after B, or joined later | Held | |
| B is garbled, or was never saved; the sender has since been removed | Held | |
| The sender learned of A's save only after a reader had been removed there | C first: the mark had today's readers | It has those of A's generation |
| A rebuilt sender found A far back in a long history | C first: only the recent lane left marks | Both lanes do |
| A hundred sends at once, then C | 36 hints were dropped | An entry can name every mark |
| A restore, and the sender's reading takes over 500 ms | C first: the marks were void | It reads everything before it sends |

Keeping the marks through a restore looked cheaper, but a mark may name a place that was lost, and so hide the earlier
message that survived. An entry of an unknown version skipped its hints too; no node admits one yet, and it now waits.
Blocked, deleted and unshown kinds of message are sorted out above this layer, after they have had their turn.

## A rewound folder
A sleeper must send at once, so the wait for the first catch-up was skipped when the backlog was over 1,024 entries, and ended
after 500 ms. A rewound folder looks just like a sleeper, and its next message then overtook those that it had forgotten.

| Option | Verdict |
|---|---|
| Count the device's runs at the store | A copy taken in the middle of a run has the right count. |
| Hint at the head of every conversation that moved | Every reader of every sleeper would wait and probe, and be told of conversations that it is not in. |
| `Open` each such conversation | It reads up to 256 entries and a key record, and does not say which are messages. |
| Put the device's last place in `Moved` | No further round trip, but every connect pays, and older nodes drop a query that they can't parse. |
| **Ask for one's own latest message, with `Proof`** | Chosen. That call already carries a device and an `n`, and an older node answers "none". |

Only the last was built. The question is put only while a message waits, and only for conversations that are behind. A device
that has forgotten nothing costs the store one look-up for each. The answer is the last *message*, since a rebuilt device has marks
only for those, and would otherwise read all its history whenever its last entry was a key record. A device that has forgotten
something reads up to there: the forgotten messages may have had other readers than the last one.

| First send behind 2,400 entries that don't load, in simulated time | Before | Now |
|---|---|---|
| A sleeper | 21 ms | 27 ms |
| A rebuilt device | 538 ms | 73 ms |
| That conversation's shard goes silent after `Moved` | 21 ms | 521 ms |
| A rewound folder | Overtakes | Waits for that conversation |

The rebuilt device gained because the old wait also covered other senders' held messages. The third row is the price. A shard that
is silent from the start already cost those 500 ms.

## No limit on conversations
A device used to remember 1,024 marks, and an entry's audiences name at most 64,000 accounts. Past either, the oldest were dropped, and order against them was lost.
A bot that writes to thousands of people met the first limit every day.

| Option | Verdict |
|---|---|
| Keep the limit, and have every later message stand for all that was dropped | Each of that bot's readers would ask `Moved` for each message, and wait for any shard that is down. |
| Put the excess hints on empty entries ahead of the message | A message would no longer be one entry, with one outcome. |
| **Keep every mark, and let one hint stand for those that don't fit** | Chosen, and the only one built. |

A mark is about 50 bytes and its readers, beside a conversation that the device stores anyway. Marks are now indexed by conversation, so noting one costs the same however many there are.
Finding a message's hints still looks at every conversation that the device has written in since it last wrote in this one.

An entry overflows only if over 1,023 of its readers' conversations each have a message that nothing later covers. Its last hint then names a place that no log has. Readers already
take a void hint to stand for everything of that sender's [below its rank](log-hashes.md#two-corners-of-order-closed-later), so they needed no new rule.

## Copies of a home
A home that is put back shows again what came since the copy, and no design can prevent that. Its disk is the same as that of a device that died before it showed them. The store could be told of each
message before it is shown, but a crash between the two steps would then hide a message for good, and nothing could be shown offline.

Two copies that run at once can cross their messages until one is pushed the other's. Closing that takes one place that sees both sends. Either each send would consult the account's shard, or
each start would wait for every shard of the account to fence off the earlier run. Then no device could send while an unrelated shard is down. Both copies are told instead.
