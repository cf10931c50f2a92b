# Going round a cut link

## The problem
Both ends of [a cut link](../bugs/bug-new-one-cut-link.md) hand their shards to nodes that everyone reaches. If each replica of a shard lacks some link, there is no such node.
The shard then stayed down for the nodes that could not reach its leader, although it had a majority.

## The design
A node makes a *detour* if it has for 6 s lacked a link that a neighbour has, and sees no leader for one of that peer's shards. The neighbour passes on the frames of a whole link, and keeps no state.

Pushes, presence, confirmations of leaders and backups' markers all rest on the order of one link. So a detour is a link in every sense, and never runs beside another.

- Its frames are numbered, and a gap ends it at both ends, as a reset would.
- It opens only where neither end has a link of its own, and the next such link replaces it. Each change is a link that closes and one that opens.
- None of its frames goes as bulk, since those can be overtaken.
- It still counts as missing in heartbeats and in `cluster status`, so it hides no cut.

| Option | Why not |
|---|---|
| Forward single calls | An answer could overtake the presence or the push that must come before it. |
| TLS from end to end, through the third node | It would keep the third node from forging frames. But any node of the cluster can already lead a shard, or tell of others' incarnations. And the simulator, which has no TLS, could not have played it. |
| A detour for every cut, with no hand-over | Each message would take another hop, and a third node's death would cause two failovers. |

## What a second model's review found
The first version is `2c9d91fd`.

| Fault | Fix |
|---|---|
| Anyone with a link could open a detour under any number, and a removed node keeps its links for 10 s. | Both the far end and the third node must be in the cluster, by the receiver's map. That is checked for each frame. |
| A peer behind a detour counted as a witness that it could be reached. So a node that had lost most of its links made sound nodes step aside. An older test showed it. | Only neighbours count. |
| A detour needed half of the peers to reach the far end, and none was made to the leader of the map. | One neighbour is enough, and the map counts. |
| With packets really dropped, the dead link stayed open for 15 s, and no detour could open until then. The simulator gives links up after 5 s, so it never showed. | A silent link is closed after 5 s if another node hears that peer. |

The last fix had a fault of its own. A node that woke from a freeze closed its links as silent before it had read them, and so did not look for a restore. An older test caught that, and it is fixed.

## The tests
`every_node_serves_and_the_map_changes_while_any_two_nodes_have_a_neighbour_in_common` cuts up to twelve random links among four to seven nodes. It plays 12 seeds, and 60 passed.

On real processes, six nodes in network namespaces carried 80 sends a second from real devices, with removals. Four links dropped their packets, one of them in one direction.
One third node was then killed, another was frozen, and the end of a detour was to be removed. Each column is one run on a busy machine. Neither had a violation in 89,000 shows.

| The worst second's p99, in s | `2c9d91fd` | After the review |
|---|---|---|
| The links are cut | 14.1, and two refusals | 6.1 |
| A third node is killed | 1.1 | 0.4 |
| It starts again, and lacks a link itself | 5.9 | 3.9 |
| Another is frozen for 8 s | 2.0 | 1.9 |

## What is left
- A shard can be out of reach for the first 6 s of a cut, and for as long after a node starts.
- A way of three links is not found.
- Files have connections of their own, which take no detour. A device [moves its transfer](../bugs/bug-0.4-files-beside-cut-links.md) to a node that reaches most of the file's homes.
- Shards count as short of a replica while links are cut, so `cluster remove` waits. In the second run it ended within a second of the heal.
- A node of the cluster can speak under the name of one that is down.
