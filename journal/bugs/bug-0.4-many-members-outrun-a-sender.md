# Many members who changed their keys outran a sender

**Found by** a model review of [lulls](bug-54-member-outruns-the-group.md#lulls), and shown in the simulator.

**How it showed.** Eight members rotated in turn, one every 400 ms. A sender whose entries took that long never had one saved.

**Cause.** Lulls counted each account's changes, and no one account changed often. Only the conversation's shard sees the harm.

**Fix.** Its leader counts how often a sender is told of a new generation or new seats while its chain stands still. At the third time it tells all nodes to leave lulls in the changes of that conversation's members, for 6 s. It waits for `cluster upgrade`, and stores nothing.

| Option | Verdict |
|---|---|
| Count only different seats for one generation | Built first. The test still failed, since those who rotate write the next key record themselves. |
| A slower refill of each account's burst | Not built. Eight bursts would still outlast a send, and honest accounts would wait more. |
| Lulls for everyone, always | Not built. Two changes in three would wait. |

**Test.** `many_members_who_rotate_in_turn_hold_back_no_message`, which was an expected failure.

**Cost.** A member can bring lulls on the others, which delay each step of a change by up to 2 s. A bar and the recovery key's own burst don't wait. A sender's round trips must still fit in 2 s.
