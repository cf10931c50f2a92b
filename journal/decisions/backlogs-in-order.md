# A backlog in the order of its conversation

**The problem.** Three members wrote in a large group in turn, and a fourth's first `sync` printed 2, 4, 3. The manual said that order always holds inside a conversation, which was true only for each sending device.

**The cause.** Each sender's chain waits by itself (P9), whatever it waits for. The third writer's facts came first, so its message passed the second's. Any ordinary fetch does the same: a key record, a chain end, or a hinted message
behind a long backlog elsewhere.

| Option | Outcome |
|---|---|
| Only correct the manual | A bot would still read an answer before its question, after nearly every absence. |
| Sort when printing | Not built. `sync` prints while it reads, and the inbox's positions are what a reader resumes from. |
| Always wait for an earlier `seq` | That breaks P9. |
| Let every message wait briefly | Not built. One member's slow shard would be in everyone's delivery time. |
| **In a backlog, wait behind what is on its way** | Chosen. |

A held chain *keeps its turn* until there is a sign that its wait is no ordinary part of catching up: a gap, an answer without what it lacks, a failed read, or no progress on the whole device for half a second.
A chain that waits for a hint inherits that from the chain that it names, so a gap in one conversation holds up no one in another. Giving up lasts while the chain is held, so no sender can stall others once for each message.

The first idea was one gate for the whole device, open once nothing was being read. It would have let a gap delay others for the length of a download, and order would still have broken as the gate opened, since one conversation
is released before the one that it hints at. A first draft also kept the turn until one question about a withheld message had been answered. That is a missing message delaying others, so it now ends when reading has passed the place.

**The price.** A shard that is silent looks like one that is slow. If one sender's message in a backlog needs such a shard, the later ones in that backlog come half a second late, or up to 10 s while other conversations are still loading.
At first each such sender had a turn of its own. A tester put 14 members' accounts on a dead shard, and a healthy sender's backlog, with her live message behind it, came 9 s late. So one turn that ends in vain now ends the ordering of that whole backlog.
A pushed message waits only for its own sender's backlog, so it can pass the backlog, and two pushed messages can pass each other.
