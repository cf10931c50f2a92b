# Owners in the gateway and the group

## The problem

`Gateway` had 134 methods in 18 files, and `Group` had 162 in 12. Any of them could change any of some thirty fields.
Resuming, an edge, less chatter and more replicating threads all have to change these two types, side by side.

## Options

| Option | Verdict |
|---|---|
| Wrappers that borrow the whole type, one for each topic | Not built. The counts would fall, and every field would still be open to all. |
| Parts that talk through queues | Not built. Calls now act at once, so queues would reorder frames, and no digest could show that nothing else had changed. |
| Parts in a fixed order, each lent those before it | Chosen. |

The gateway's calls go round in circles: an answer resumes a call, which starts a plan, which answers. The circles are
cut by returning the next step. A line of calls returns a `Verdict`, a plan returns a `Reply`, and the meter returns the
accounts that may go on. Only `Gateway` acts on those. Parts that ask a shard take any router whose waiter can be made
from their question, so they need not know who else waits. The hub's fourteen small calls became one `Event`.

In the group, three methods spanned the parts: `review`, `tick` and `hand_over`. Each was cut where it ends or submits
requests, so that `Election` need not know `Requests`.

| Type | Methods before | After | Its largest parts |
|---|---|---|---|
| `Gateway` | 134 | 39 | `Sessions` 34, `Meter` 17, `Notices` 11 |
| `Group` | 162 | 71, of which 15 only pass a call on | `Replica` 41, `Membership` 38, `Recovery` 25, `Election` 15 |

## How we know that nothing changed

Eight seeds of each of the simulator's fifteen modes gave the same 120 digests of frames and times before, after the
gateway's split, and after both. The traces of seed 50 in `cluster`, `returns` and `thieves` were the same too. Speed was
not measured. The splits add no queue and no dynamic call.

## What did not work out

Of `User`'s booleans, only two were one state, which is now `SignInStage`. `has_missed` looks like a part of
`Trust::Asking`, but it outlasts a check that fails, so folding it in would drop a later resync. `is_in_line` and
`expects_pushes` occur in all four combinations.

`Group` still applies entries and lends keys itself. `Replica`'s fields are open to the other parts, since each of them
drives Raft. `NodeControl` is not split: its disk's identity calls back into the judging of peers.
