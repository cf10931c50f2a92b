# A hand-over or a drain never ended

## How it showed
- A link was silent for a second and healed. Much later a node got SIGTERM, and stopped after the full 3 s "with no one to
  take over 2 shards". That also made `a_rolling_restart_fails_no_send` fail now and then on a busy machine.
- If both peers stalled for half a second at SIGTERM, the node gave up at once with all its shards.
- `cluster remove` never ended for a node whose `silence_ms` was lower than that of the others.

## Causes
1. A follower that loses its leader begins a pre-vote. When it heard the leader's claim again it stopped standing, but Raft
   stayed a pre-candidate, and an idle leader sends nothing that would end that. Raft ignores the order to take over in that state.
2. The driver took silent peers for absent ones, and cut its 3 s short for good.
3. Leadership passes only over a calm link, and "calm" meant that the link's limit on silence equalled the node's own setting.
   The limit is the larger of what the two ends ask for, so with different settings it never did.

## The fix
1. A pre-candidate that sees a claim becomes a follower in its own term, which keeps its vote.
2. A stopping node is alone only when all its links are closed (`Host::is_alone`).
3. Heartbeats carry the sender's setting, and a link is calm at the larger of the two.

Trying another heir after a failed transfer was considered, and not built. The other ways that we found for an heir to fail
(a hung disk, a broken link, a stall) all make it unfit or unreachable before the next try, so no test could tell the difference.

## Tests
In the replica simulator: `idle_shards_are_handed_over_after_a_link_has_healed`,
`a_hand_over_that_a_broken_link_interrupts_is_tried_again`, `a_stopping_node_waits_for_peers_that_are_only_silent` and
`a_node_that_allows_less_silence_than_its_peers_can_be_drained`.

## Cost
A node whose peers are all frozen or cut off takes the full 3 s to stop, where it took 0.4 s. A heartbeat is two bytes longer.

## Attempts to break it
A model review ran 200 simulated stories on three to five nodes, busy and idle, each node with its own `silence_ms` from 200 to 2,000. After random
cuts, pauses and broken links, one node stepped aside, or was drained under more such faults. Every hand-over ended within 3 s, and every drain ended.
