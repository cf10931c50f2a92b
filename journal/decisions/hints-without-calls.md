# Meeting a hint without a call

**The problem.** A bot sent 100 lines to each of 20 groups at once, and a reader 300 ms away never caught up. It printed about 700 of 2,000, and later syncs printed next to nothing.
No fault was needed. The simulator shows it once it has distance (`World::set_round_trip`): the sync fails after 60 s of virtual time.

**The cause.** A hint names an entry by its place and hash. A reader knew the hashes of only a conversation's last 16 entries, of all senders together, and only in memory.
For any older entry it could not rule out that a rollback had put another in that place, so it asked the store. It kept that answer for each *pair* of conversations, and only in memory.
Each question came after a wait of two round trips, and the next was found only once the last had been answered. Twenty conversations have 380 pairs.

| Option | Outcome |
|---|---|
| Remember more hashes, or 16 for each sender | Not built. How far back a hint reaches depends on how long its sender waited for an answer, which has no bound. |
| Keep the store's word for each conversation, not each pair, and ask about all of an entry's hints at once | Not built. It still costs a call for each conversation, and one on the live path whenever a group is busy. |
| Let a second `ChangesSince` vouch for all pairs | Not built. It is one round trip, but every shard must answer, and a cheaper return would no longer ask them. |
| **Store the hash of every accepted entry** | Chosen. The reader already had the proof, and threw it away. |

A row holds the hashes of 32 places, at 9 bytes each. A pushed message costs one more row read and written, in the commit that it has anyway. That was not timed.
A row for each sender and commit would have needed no read, but would have left a row behind for every pushed message.
The index also replaced the table that kept a sender's last message while key records followed it.

| In the simulator, with a round trip of 300 ms | Before | Now |
|---|---|---|
| 2,000 messages, all 20 groups at once | Not caught up in 200 round trips | At most one more than when the groups are taken in turn, which is at most 12. No `Open`. |
| The same, with the reader killed every six round trips | Not caught up in eight lives | Caught up |
| One pushed message whose hint lies 40 entries back | Late, after a call | Shown at once |

Progress needed no new state. Pages were always parked on disk, and what a restart lost was only the answers that are now needless.

**What still asks.** A hint to a place that the reader has not accepted and never will, and one to an entry that 0.5.0 accepted, have no hash to meet them.
A home that 0.5.0 had left stalled therefore worked through its old hints at the old pace, and only within one process. A tester's `watch` took 72 s on a line of 300 ms, and 15 runs of `sync` got nowhere.

Storing the answers would have kept the progress, but still taken one question for each pair. The third option above turned out to be free here: whatever an earlier process has left was saved before this one asked what has changed,
so that first listing is already the store's word on every pair. The simulator's stalled home now takes no `Open` in place of 361, and at most 12 round trips. Only an entry that is newer than the last listing, or a hint into a muted conversation, still asks.

The scenario `race` had logged that catching up kept failing, and had passed. It now fails if its last devices need over 30 s.
