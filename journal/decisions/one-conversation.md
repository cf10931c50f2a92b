# Each conversation owns its state, and a scheduler gives turns

## The problem
All that a device did in chats was one struct with 31 fields, whose methods were spread over 24 files. Any method could touch any
conversation, and several took a field out of the struct in order to call a method on the rest. Each commit ran thirteen jobs, most of
which went through every conversation with work. Twelve reads are open at a time, so a first sync of `n` groups took about `n / 12`
commits, and each sorted all the groups still to be read, twice.

| First sync, one message in each group | 1,000 groups | 10,000 groups | Ratio | Peak memory at 10,000 |
|---|---|---|---|---|
| 0.2.0 | 1.26 s | 45.8 s | 36 | 94 MiB |
| Now | 1.38 s | 13.1 s | 9.5 | 142 MiB |

These are CPU seconds of `lanternpost sync` in optimised builds against three local nodes, one run each, on a machine with more busy
threads than cores. Compare the ratios. The second row also has the log hashes that came after this change. The extra memory was not traced.

## Options
Only the last was built. The others were turned down on paper.

| Design | Verdict |
|---|---|
| `impl Conversation` in every file | The same object, one level down. Method calls need no import, so cycles would stay out of sight. |
| Plain data in one folder, free functions in the others | No cycles, but a job's state would be far from its code, and every field open to all. |
| **Each part owns its state. Receiving and sending get a view that lists what they may touch.** | Chosen. A signature shows that sending only reads the holds. |

The parts form layers, and a test reads their order from the table in `chat/mod.rs`. Two cycles needed thought.

- **Sending and receiving.** A saved entry of one's own is received like any other. The sender now returns it, and the conversation
  hands it on before the caller is told.
- **Repair and sending.** Repair decides what is needed and sending writes it, so repair lies below. An answer to a key request carries
  its key, since it may be written in another conversation than the key's.

## Nothing polls
Polling hid every missing wake-up, so this was the risk. A conversation is filed in an agenda after each turn: its timer, whether it has
entries at hand, which read it wants, and its share of a few sums. "Is the device current" is a comparison with zero. What it waits for
outside itself is one of four topics. The account's own facts, and learning all heads, wake every conversation that has work: both are
rare, and nearly any wait can end with them.

I expected lost wake-ups in the simulator. The first build passed every scripted test but one that was about a cache from before 0.2.0,
and 500 seeds of each mode. The stories demand agreement with no one asking for a sync, which is what would have shown one.

A hint needs to look at a second conversation while the first is being changed. Parking every hinted message for the scheduler would
have put a write on the common path. So the scheduler lends a conversation out for its turn, with a narrow view of the others.

## What went with 0.1
Its key commitment did not bind the roster, so a record with other seats could borrow a key that a 0.1 device had made. That is gone,
with two stored forms of a key record and the code that made ledgers for older caches. Two empty enum variants remain, because the
stored tag of the next one is its position. A home and a node written by the released 0.2.0 are checked in. The test reads that home
offline, then syncs, sends and changes a group with it.
