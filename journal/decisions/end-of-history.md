# Where history ends: the heads are taken twice

## The problem
Two of 24 long chaos runs showed one sender's messages out of order across conversations, each on a device that had just
been linked. In one record the sender saved A, B and C in three conversations within 0.8 s. C named only B, and B named A.
The device took B as history and the other two as news, and showed C first.

A new device's history ends at the heads that `Moved` gives, and each shard gives its own at a different moment. So the
heads are no cut: B can be below one head while the earlier A is above another. History did not wait for hints, and a
hint to history was met at once, so nothing tied C to A. A script that tears one answer reproduced it at the first try.
Recovery and rebuilding take their heads in the same way.

## Options
| Option | Verdict |
|---|---|
| All history waits for its hints. | Right, but a new message would wait for up to a million old ones, and the end of a long history could not load first. |
| Follow hints backwards from each new message. | There is no place to stop. The time on an entry is a node's clock, which can be days out. |
| Ask until a round finds that nothing moved. | A true cut, but a busy account may never get one. |
| Freeze the shards for an instant, as a backup does. | Makes everyone's sends wait for one person's new device. |
| Name every earlier conversation in every message. | Dozens of stored hints on each message, for a case that lasts milliseconds. |
| **Take the heads twice.** | Chosen. One more round trip, once in a device's life. |

These were weighed on paper, and only the last was built.

The second round begins after the first has ended. An entry below a first head was saved before then, and so was all that
precedes it, which is therefore below a second head. With the second heads as the boundary, nothing below the first can
lead to news, and may skip its hints as before. Only what lies between, the fringe, waits for hints. It is one round trip's
worth of entries, and usually none.

A shard that is out of reach gives no first heads. Waiting for it would keep a rebuilt device from reading anything, so
after 1 s the others go ahead. That shard's history is then all fringe: it loads oldest first and in order, which is slower
and still right. The same holds if the device restarts between the two rounds' partial answers.

No format changed. The link's note lists a conversation twice if it moved between the rounds, so an old note means what it
did, and the fringe has a table of its own with rows only where there is one.

## Why 100,000 simulator seeds missed it
The check was there; the schedule was not. It takes two saves, one after the other, between two shards' answers to one
call, at the one moment in a device's life when that matters. Three quarters of the `devices` and `liar` stories have a
single node, whose shards answer together, and a story's sends were lone bursts to one conversation.

| Stories | Caught, with the old rule |
|---|---|
| A sender goes from conversation to conversation while a device is linked or rebuilt, and a random link between nodes stalls | 2 of 2,000 `cluster` seeds; 0 of 2,000 `devices` |
| The stalled link is one from the asker's own node | 1 of 3,000 `cluster`; 0 of 3,000 `devices` |
| And the network itself tears answers: it delays one, then brings some of its heads up to date | 8 of 1,500 `devices` |

Aiming the stall was the wrong guess: real nodes rarely tear an answer even when pushed. The same seeds as in the last two
rows pass with the new rule.
