# Bug 20: a removal is called confirmed from a count of facts

## How it showed

A restore lost a removal. The stolen device rotated in a loop, and the owner removed it again. The command said
`confirmed`, and the stolen device then saved a message.

## The cause

The target was out by the owner's own facts, so no fact was written. The device asked how far the account's removals
had come, and took "nothing is left" for its own removal if the cluster had at least as many facts as it had. The thief's
rotations made up the number. Receipts had since taken away the usual trigger, by bringing the lost fact back at once, but
the comparison was still there. `recover`, `sync` and `shares replace` end with the same check.

## The fix

The answer to `Removal` has a digest of the keys that are out at the cluster. The device calls a removal confirmed only
if its own facts give the same digest. Otherwise it syncs and asks again, and says `removing` at its deadline.

| The answer could name | Verdict |
|---|---|
| The root or the heads | A second stolen device could keep them moving, and so hold off the confirmation. |
| The holders | A device that was linked and removed after the backup is no holder, and could still bring its link back. |
| **The keys that are out** | Chosen. It is the very thing that is claimed, and a removal that was made again gives the same digest. |

## The test

`a_removal_that_the_cluster_lacks_is_not_confirmed_however_many_facts_it_has` holds the lost facts back on their way to
the cluster, so it does not depend on why they are missing. Without the fix it gets `Confirmed`.

## What it cost

32 bytes in the answer, which changes the protocol between devices and nodes, and between nodes.

## Attempts to break it

In the simulator's mode `aftermath`, restores fall in the middle of removals, and stolen devices rotate and link on the restored cluster. No removal that was confirmed
was undone, so long as its device kept its cache. Reading found no other verdict that rests on a count.
