# A shard on another thread missed the end of its write

## How it showed

Seed 52001149 of `cluster` and seed 53000440 of `slow`, at `047766ee`, never got a serving cluster. In the first, one shard had elected a leader, whose first entry was committed only 30 s later.

## The cause

The hub tells a share of each write of the log that it may wait for. The share then empties its list of waiting groups, and a group that still waits puts itself back when it next advances.
A share that was late could read two such notices in one turn. The second found the list empty, so the group's entries and answers waited for the node's next write. On an idle node that came with the next flush.
Nothing was called saved too early. Only nodes that [spread their shards](../decisions/spreading-the-shards.md) were affected.

## The fix

A group that still waits stays on the list. `a_share_that_hears_of_two_writes_in_one_turn_acts_on_both` fails without that, and both seeds pass with it.

## Why it was rare

Any later write ends the wait, and so does an answer from the other replicas. The story stopped only because it struck two replicas of three in a cluster that had no devices yet.
Our first guess was that a round had been given the number of a write that never began. A trace showed that the numbers were right.
