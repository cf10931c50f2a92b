# One cut link left removals unconfirmed and syncs failing

## How it showed
An independent model tester found it, on real processes. The link between two of three nodes was cut, and the third reached both. Every shard had a leader and a majority. Yet most removals
stayed unconfirmed, some sends were refused and `sync` failed, for as long as the cut lasted. Cutting one node off altogether did no such harm. Nothing was lost.

## The cause
Both nodes kept what they led, and nothing is forwarded through a third node. An account's leader could not tell its standing to a shard that was led across the cut, and a gateway could not ask that shard what had moved.

## The fix
A heartbeat now lists the nodes that its sender does not reach. A node that has for 3 s lacked a link which half or more of its peers have counts as unfit to lead, as one with a full disk does. So both ends hand their shards
to replicas that all nodes reach, and get them back when the link works. A dead node is reached by no one, so it moves nothing else. A node that has lost most of its links is the only one to step aside.

| Option | Why not |
|---|---|
| Forward through a third node | Pushes, presence and rounds rest on the order of one link. |
| Have devices move when an answer is incomplete | A standing is carried by the account's leader, wherever the device is. |

## The tests
`removals_syncs_and_sends_go_on_beside_one_cut_link` and `a_node_that_is_dead_or_has_lost_most_links_moves_no_other_nodes_shards`, in the simulator.

## What it cost
One more list in each heartbeat, which is usually empty. While the cut lasts, other nodes do all the leading of those two; of three nodes, one leads everything.

## What remains
The first 3 s of a cut are as before. If several links were cut, so that each replica of a shard lacked one, that shard stayed down for the nodes that could not reach its leader.
[Detours](../decisions/detours.md) have since closed that. Order did not stand in their way, since a third node can carry a whole link.

## Attempts to break it
An independent model tester noticed that the commit had written its tests over a file with five older ones. They are back, and one of them failed: with four nodes, a leader that had lost two of its three links handed
its shard to a replica that it could not reach. Exactly half of that replica's peers reached the old leader, so it had not stepped aside. Half now counts.

That test, `a_stand_in_that_has_lost_its_leader_too_gives_way_to_another`, needs no stand-in once the shard has moved. So it now also sends within the first 3 s of the cut, and fails if no stand-in gives way.

## The hand-over hid the cut
An independent model tester found this regression, on real processes. Once the node that reached all led every shard, `cluster status`, `cluster wait` and `safe-to-stop` all said that it could be stopped. That stopped every shard.
Health was only the leader's view of each voter, and no one asked whether the followers reached each other.

Two voters whose heartbeats say that they lack a link now count as one, though never so that a serving shard is called unavailable. `status` also names the missing link.
`shards_are_short_of_a_replica_while_two_followers_do_not_reach_each_other` shows it.

At first `status` then said that losing either end of the cut would stop shards too, since it took one from the leader's count for any loss. It now counts the linked voters that would be left, if missing links explain that count and no voter is catching up.
`beside_one_cut_link_only_the_node_that_reaches_both_ends_is_needed` shows it. `safe-to-stop` still fails at every node, as it does whenever a shard is short of a replica.

The same tester found that each change of the map handed shards back to both ends for 3 s, since no peer's map matched for a moment. A peer with another map now starts no count, and ends none.
`a_change_of_the_map_hands_nothing_back_to_the_ends_of_a_cut` shows it. It also suspected that a full leader would have no heir if both its fellows lacked a link, and the simulator bore that out.
A heartbeat now says whether a cut is all that ails its sender. The test is `a_full_leader_hands_over_although_its_fellows_lack_a_link`.
