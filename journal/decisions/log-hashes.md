# Noticing that a log has forked

## The problem

A device guessed at an unannounced loss from four signs: a lower head, a late date on an old place, a shorter chain of its own,
and a shard behind its cursor. Put every node on an old disk, write as much again while a reader is away, and none of them shows.
On real processes the reader then called itself current, and missed five saved messages. When a guess did fire, the device wiped
17 tables for all its conversations, as it also did at every restore.

## What was built

Each entry carries 8 bytes of running hash. A device links what it sees to the last checkpoint that it holds, and asks the store
only about what does not link. A log that has merely grown costs no further call, which a test asserts.

The hash takes in the entry's signature and time, not its ciphertext, so a device can follow it without hashing a message twice.
The time matters: Ed25519 is deterministic, and an entry that is sent again after a rollback would otherwise rejoin the lost history.
Old entries have the hash zero. That is a value like any other, since no new entry has it, so a cache from 0.2.0 needs no migration
beyond taking its head as a checkpoint.

## The cursor

A conversation can be rewritten below the `Moved` cursor, and is then never listed. These were worked out on paper; only the last was built.

| Option | Why not |
|---|---|
| A hash of the shard's log at every index | A further record for each message, and a cold read for each shard at each connect. |
| The same at every 1,024th entry | Inexact between two checkpoints, unless recent conversations are listed again at every connect. |
| A digest of all the account's heads, which the device compares | Every connect would look at every conversation, even when the shard knows that nothing moved. |
| **The account's latest entry at that shard** | Chosen. A shard's log is one sequence, so that entry vouches for all the earlier ones. |

The answer already reads that conversation's end, so the check is free unless the conversation has grown. My first version then left the
check to the device, which is about to read that log. It missed no message, but the simulator showed messages out of order: until that
page came, a hint into a rewritten and unlisted conversation counted as met. Now the shard reads the one record, and only if the account has some
conversation there that it is not listing. A cursor grew from about 7 to about 33 bytes for each shard.

Pushes do not move the cursor. So the device also remembers which conversations it has seen past it, and checks any that the next answer omits.

## A rewind reads the conversation from its start

The plan was to keep exponentially spaced checkpoints and go back to the last common one. That needs every sender's chain, the roster and
the keys as of each checkpoint. Reading one conversation again needs none of that, and a restore now spares every conversation that lost
nothing. The only use left for an old checkpoint is to know whether the end of history still stands, so a device keeps its first one.

## What a hash can't tell

A device that skipped a sender's old messages can't tell one of them from a new message that took its place after a rollback: it never saw
either hash. Senders therefore replace the key, now also when their cache is old or gone but the vault remembers a later message. A home
that went back together with the store has no way to know. For that case alone the store's time decides, and it can only turn history into news.

## Wrong guesses, and what the stories found

The first 300 stories with rollbacks had 12 failures, after all the scripted tests had passed.

- **Detecting a fork afterwards is too late for a sender.** Its message would be saved under a lost key whose generation number another key
  now has, and no one could read it. An `Append` now names its key record. Readers likewise show no placeholder while anything is loose.
- **A loose head that the store confirms is not common history.** It may be from after the fork. Counting it filed news as history.
- **A hint to a lost place can wait for ever.** The place may lie in the gap that a restore leaves. Or it may hold a later message of the same
  sender, which hints back. The first is now void. In the second, the earliest entry of the cycle drops its hint.
- **A hint to a lost message orders nothing,** and that message may have stood for earlier ones that survive. About one story in 500 showed it,
  from a cleanly stopped sender or one with no cache. A process now compares the messages that it remembers with the store before its first send.
- **An answer from before a rewind said that nothing was forgotten.** Lookups now carry a count of losses.
- **A restore can hide a rollback before it,** so that places were used again although the era rose.
- **An answer to `Check` is older than the pushes that came while it was on its way.** Dropping those, or rewinding over them, hid a message until
  the next one. A doubt that arises meanwhile now outlasts the answer, and a rewind is followed by a second call.
- **Facts fork too.** With as many facts as before, the count in `Welcome` shows nothing, so the root is compared. A contact's journal is
  fetched from its start when two fetches in a row bring nothing.

## Order across conversations

A hint first named only a place. A reader that had just reconnected took a lost message at that place for the hinted one. A sender that had just reconnected
hinted at a lost message, which had stood for earlier ones that survived.

| Option | Outcome |
|---|---|
| Both wait for a complete `Moved` at every reconnect | That wait would be in every failover, and one shard that is down would hold messages on all the others. Not built. |
| The log's running hash in each hint | A reader keeps only its last 16, so it would often have to ask. Not built. |
| The message's id in each hint | 16 bytes, a look-up for each hint, and a repeated key has the same id in both logs. Not built. |
| **8 bytes of the entry's own hash** | Chosen. The reader already keeps the hash of each sender's last entry, which is nearly always the one that is named. |

A match needs no word from any shard. Every other case waits until the store has been heard since the last interruption. The hash also shows exactly that a
place holds another entry, so new hints can't form a cycle, and the store's clock breaks only those of 0.2.0. Two more tags in the hint's encoding carry it, so no stored record changed shape.

My first guess was that the hash would close the sender's half too. It does not: it says that the target is lost, and not what the target stood for. The reader
closes that half. It takes a void hint as a hint at everything of that sender's that does not itself wait for this entry.

## What thousands more stories found

| Stories that failed | Cause |
|---|---|
| 1 in about 500 with rollbacks | A page that was fetched for a hint was taken in before the fork was confirmed. Its entry overwrote the lost message at that place, whose id then kept a repeat of it from showing. |
| 2 in 6,000 with rollbacks | A device noted its own message while the roster was rewound or unverified, and so hinted at it for no one. It now reads it back first. |
| 1 in 2,000 with restores | A device's own change of members could not be linked across a restore's gap. It was reported as done, and was not in the ledger when the next restore came. |
| 1 in 1,500 with restores | A removal of someone absent was noted before its outcome was known, and took effect although it had ended in an error. |
| 13 in 2,000 with thieves | A removal that was given back was no news to the account's devices, so none wrote its lost cuts again. |

## A device that waited for itself

A device asks the store about loose checkpoints only when reading on can't link them, and it took that to mean "the log is read, or a loose page waits". One `cluster` story
in 50,000 (seed 30511 at `0983dcb`) found a third case. A new device had seen a group's only entry from before a restore, and then a head from after it. Its history was split, so it
needed the key records before any page. The page of key records was dropped, as anything is that crosses a restore unlinked, and was asked for again for ever. The conversation stayed empty, and the
device rightly never called itself current. The guess, from the message alone, had been an unfinished removal.

Listing the states in which reading is stuck is what had failed. So the rule is now put where answers are dropped: any answer that is dropped for want of a link makes the device ask at once.

## A held message that was lost

One `rollbacks` story (seed 10837 at `84a3e8d`) showed a message after a later one. A reader held it for an earlier message and stopped, and a rollback then lost it, so the sender's next did not hint at it.
On its return the reader read the other conversation first, which met the hint, and released the lost message 4 ms before `Moved` cast doubt on its log. A guard for this existed, but it
trusted checkpoints that nothing had questioned yet. Waiting for a complete `Moved` would let one shard that is down hold messages on all. So after any interruption, a conversation that holds
something back asks its own shard, and releases nothing until that has answered. That also covers a message with no hint, held for a fact.

## Two corners of order, closed later

**A chain that is past a hint proved nothing.** If only some shards go back, a reader's node stays up, and may push a message before its `Resync`. A reader that had
seen lost messages past the hinted place counted the hint as met. The fault was to treat "no interruption since `Moved`" as knowledge of a log. Now only two things
meet a hint: its hash, or an answer from the store to a question that was put after the hinting entry was saved.

I had expected a round trip for every sender that writes to two conversations at once. It is rarer than that. A later message waits for the hinting one, so a chain
gets past a hint only when sends overlap. A conversation keeps its last 16 hashes in memory, which covers that case with no call
(`a_hint_at_a_message_that_a_later_one_has_just_followed_costs_no_call`). Beyond those, one `Open` confirms every entry that the hinting log had by then.

**Two messages that each hint at a lost one had no order.** I had written that nothing left orders them, which was true only because the sender threw the order away. It numbers its saves, and a
hint now carries that number as a rank, at 6 bytes. Suppose that a hint at T was all that put an earlier message M before this one. Then M was sealed before T was saved, so all of M's own
hints rank below T. A reader may therefore pass a message that waits for a void hint of T's rank or more, and must wait for any other. Ranks are ordered, so no cycle forms.

A plain counter would tell each contact how many messages the device sends to others. So a rank is the device's time, unless that is too low. The clock hides the count and decides nothing: a home
that has forgotten its ranks reads them back from its own hints before it sends.

Writing that test found a third corner. A reader that met a void hint went by the heads that it already knew, while the push of an earlier message could still be on its way from another shard. It now asks `Moved` again.

## History that a device never saw

The store's time still tells history from news in one corner. A new device knows that history ends at place 100, and the hash there, but has not read that far. The log is rolled back and
grows again. Was place 60 kept, or written anew? Take one run that forked at 50 and another that forked at 70. The store has lost everything above the fork in both, the device never had it, and a sender that went back
too remembers nothing. So no party holds anything that differs, except the times. Neither fixed answer is safe: "news" shows an old message after later ones of its sender, and "history" leaves a new one unannounced.

The only way out is to give the device more beforehand. Every entry's hash is the same as reading the history. The other way is a random tag for each leader's term, stored with the entries, and the list of tags so far in every
head that draws a boundary. That would close it for disks that are put back, and is not built: it changes the stored record, and the list grows with every election. It would not close it for machines that are put back with their memory, whose term goes on.

`a_message_is_news_although_its_sender_and_the_clocks_went_back_with_the_store` shows this corner. Writing it found [three forms that need no wrong clock](../bugs/bug-new-history-ends-in-a-lost-log.md),
which a hash in the link's note has closed. That hash can't close this one: it shows that the log has forked, and not where.

[Rungs](../bugs/bug-new-history-ends-in-a-lost-log.md#rungs-for-every-new-device) do show where, but the times were still consulted beside them, and hid a message after a loss of 150 entries. A model review found that.
Now no time is consulted about skipped messages while a rung stands (`no_clock_files_a_message_as_history_while_a_rung_stands`). The corner is left only below the lowest rung.

**An attempt at the rest.** After a rollback, no skipped message was taken for history, so that no clock decided. The hidden message was then shown. But three other tests now showed a skipped
message after a later one of its sender, and so did this one. That broke order in every deep rollback, to mend one that also takes the sender's home and the clocks back. It was undone.
