# An operator's command that was held up undid a later one

## How it showed
An independent model tester suspected it by reading, and tests in the simulators showed it. `drain` goes to a node that is then cut off or frozen. The operator runs `resume`, which succeeds through another node.
The first node returns, and drains the node after all. In the same way a late `account resume` ended a later suspension.

The tester also suspected that `account suspend` fails while one link is cut.

## The cause
The requests said what was wanted, and nothing of when. And a command asked the first node that was ready, although a node that lacks a link may reach only some shards' leaders.

## The fix
A change of a node's state names the version of the map that the operator saw, and is refused at any other. One that changes nothing still raises the version, since that is what shuts out an earlier request.
A change to an account names the index of its quota, and is refused if an operator has changed the account since. The command looks again and repeats itself if it is refused so, which one that has ended can't do.

A deadline in the request would have needed clocks that agree. Refusing at any change of the quota would have let a busy account escape its suspension, since each charge changes that.

Of the nodes that are ready, a command now asks one that reaches the most leaders.

## The tests
`a_drain_or_resume_that_was_held_up_does_not_undo_a_later_one`, `an_order_that_was_held_up_does_not_undo_a_later_one` and `a_command_goes_to_the_node_that_reaches_the_most_leaders`.

## What it cost
One more question for each of these commands, a new request between nodes, and a key for each account that an operator has changed. The requests of version 0.2.0's `drain`, `resume` and `remove` are still taken, without this guard.

## Attempts to break it
An independent model tester, on real processes, resumed a node that had been down for long. The map changed up to 408 times in 24 s. The node was found dead again before the asker saw it active, so the request counted as overtaken, and was repeated.
The map had flipped before this fix too, for a shorter time. A dead node is one that is not drained, so a `resume` now leaves it as it is, and counts as done. The node takes its share when it is back, after the usual probation, which `resume` no longer cuts short.
`a_resume_has_succeeded_although_its_node_has_since_been_found_dead` and `resuming_a_node_that_is_down_ends_its_drain_and_then_leaves_the_map_alone` show it.
