# Cuts without markers

## The problem

A follower's cut came from [markers](following-backup.md), after Chandy and Lamport. They need every node to note all its shards at one instant, and every link to keep one order. A node with
several lanes has neither, and nor do nodes that write to a bucket by themselves. With a whole [ledger](ledger.md), shards already needed no common cut. The open case was a restore without one: a message must not name
an epoch that its account's shard lacks, since its chat then stops until some device brings that epoch back.

Dependencies between shards run one way: messages, groups, accounts, names. So it is enough to take each kind after all of the kind before. The obstacle was that all four share one log in each shard.

## Options

| Option | Verdict |
|---|---|
| A marker for each lane and link | A lane would have to wait for its node's others, which is what lanes are to end. |
| Replay the later stretch, but leave its messages out | Not built. Commands would be judged again on a state that never existed. A group's change has a place in its author's chain, and `Written` applies a record whose bounds would have moved. |
| Have the follower hold a ledger of its own | It would need the records, which a cluster without a ledger does not make. |
| **Run the later stretch aside, and keep what it wrote to the ledger's rows** | Chosen. Nothing is judged twice, and the rows go in through the ledger's own replay, which the simulator had already tried against shards that are cut at random. |

A cut is now three of the follower's rounds. No round begins before the last one's answers are in, and that is all the order there is. A restore applies each log up to the first, and takes accounts from the second and names from the third.
Groups need no round of their own, since all that rests on a group is in its shard.

The follower's format gained two numbers for each shard. With a whole ledger, a restore ignores them, and loses what it lost before. Without one it loses two more rounds, or 400 ms, and `status` counts those.
Two rounds that find every shard unchanged are one moment, and count as all three. After a gap, the follower makes its rounds without a rest until all three are fresh.

## What else had leaned on the markers' order

- **Word of a fork.** It travelled ahead of all else, so that replicas stopped together. Told one by one, the first is vouched for by the other two, and then vouches for them. A replica that is told now takes no answer for a second.
  Without that, `replicas_that_hear_of_a_fork_one_by_one_do_not_vouch_for_each_other` fails.
- **The backup's age.** A cut had all that a node knew when it saw the marker. Now the follower says how old the cut was when the notes were in, and the node takes that off the time at which it heard of the round.
- **Files** turned out not to. They wait for each follower's own word in the shard, and took a cut only as a sign of life. We had expected to rewrite that wait.

Nodes still pass rounds on, since a node that the follower can't reach must make files wait too. They do so once a second and not five times. On 24 nodes that is 552 messages a second in place of 2,760, by calculation.

## What stays

A cluster at version 5 keeps its markers, since its replies wait for such a cut and 0.5.0 must read its folder. That is the note which a node makes on first hearing of a round, and `Coverage::verdict`'s count. The repair for a shard with no leader was never about markers.

In the milliseconds in which nodes activate version 6, a round could be taken for one by markers although a node that the follower can't reach has stopped passing them on. It matters only if the cluster is lost before the next cut.

## What the simulator showed

The mode `cold` restores nine states of a follower's folder without a ledger, half of them of clusters that never had one, and checks that no entry names an epoch which its account lacks. 300 new seeds passed. With all three tiers taken from one round, it fails.
The order can't be turned round in a follower's log, since a shard's messages bring its own accounts with them. A bucket's can, and reading the ledger before the heads fails too.
