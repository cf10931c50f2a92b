# Nodes that had been given up served for two seconds

## How it showed
An independent model tester found it, on real processes. Two nodes of three were killed or frozen. After `trust-disk` two new ones were added, and the old two were removed.
When those started again, or woke, they called 111 to 192 messages saved that the cluster never had, although the third node was in reach all the time.

## The cause
`trust-disk` fences off the nodes that it gives up, but fences travel only on links. The two linked with each other in 60 ms, and were a majority by their own lists. A node dials one with a higher
number only after 2 s, and the third no longer dialled removed nodes. Without the removal the same race was there, and was merely shorter.

## The fix
A node that starts or wakes already [looks at every peer](bug-05-old-nodes-outlive-a-restore.md#the-moment-after-waking) before its first output. The peer now answers that look with its fences, and the
node takes them in as it would on a link. Its replicas then wait, as those of any old disk do. The answer comes from a copy that the peer's core renews every 50 ms, so nodes that start together still don't wait for each other.

| Option | Why not |
|---|---|
| Answer the look with "removed" | It misses nodes that were given up and not yet removed. |
| Dial at once, and wait for each link's first frame | A link needs both cores, which may both be waiting. |
| Stop without a hand-over once removed | The sends were saved before that. A fenced node has nothing to hand over. |

## The tests
`a_majority_that_was_given_up_learns_so_at_its_start_without_a_link` is on real processes, since the look is not simulated. In the replica simulator,
`a_majority_that_was_given_up_saves_nothing_once_it_has_a_survivors_fences` shows that it is enough for one of the two to hear, and
`fences_change_nothing_after_a_plain_restart_or_in_another_cluster` that nothing else is affected.

## What it cost
About 20 bytes for each node of the cluster, in the answer to a look.

## Attempts to break it
The test on real processes failed once with the fix in place. Its two nodes started 35 ms after `trust-disk`, and were answered from a copy of the fences that was older than the order.
The order now renews that copy before it is answered. With the renewal every 50 ms taken out, the test fails without that change and passes with it. It also fails if a node ignores the fences that it is given.

## Still open
A majority that was given up, and reaches none of the nodes that it knows and that were left, still serves. It sees just what it would see had the others died, and then it must serve.
`limit_a_majority_that_was_given_up_and_reaches_no_survivor_saves_nothing` shows it.
