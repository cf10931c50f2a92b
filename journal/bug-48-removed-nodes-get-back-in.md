# Removed nodes got back in, and devices trusted them for ever

## How it showed
- `cluster remove` of a token that was never used said done, and the token then joined.
- After a restore, every removed node and every replaced one could join.
- Devices finished a handshake with a removed node's certificate, and began to sign in.

## The cause
Nodes refused only the numbers that their map listed as removed, and a restored map lists only its founders. Devices
checked only the authority's signature.

## The fix
One value, `Retired`, says which certificates no longer count: those of an earlier era, those below the first founder's
number, and those that the map lists as removed. The number is for certificates from 0.2.0, which name no era. The era
is for a restore from an old copy of the operator's folder, which gives numbers out again.

Nodes apply it to callers. Devices get it with the list of nodes, keep it in the vault, only ever add to it, and close a
connection to such a node before they send a byte. `remove` reserves a number that never joined, and then drains and
removes it like any other, which also covers a node that joins meanwhile. A node can ask to join only under its own number.

Since a device only adds to the list, one lying node could retire all the others for good. `device use-cluster` therefore
clears it. Repeating `signup` with an old file does not.

## The tests
`a_node_is_retired_by_its_removal_or_by_a_restore` is pure, and
`a_device_refuses_the_nodes_from_before_a_restore_until_it_is_given_a_file_by_hand` is in the simulator. On real processes:
`a_removed_token_is_refused_even_if_it_was_never_used_and_after_a_restore` and `a_device_does_not_speak_to_a_removed_node`.

## What it cost
A field in the list of nodes and one in the vault, and one more parse of a certificate in each handshake. An unused token
that was removed under 0.2.0 has to be removed again.

## Attempts to break it
We reran the three cases, removed an unused token twice and made a new one under its name, and removed a live and a lost
node with certificates from 0.2.0 after an upgrade. The one fault was in the order of eras, by which devices could take
the current nodes for retired ones: see [bug 5](bug-05-old-nodes-outlive-a-restore.md).

## Still open
**A node that is in the cluster can change its list of nodes.** We tried having the map's leader refuse every request
from a peer but its own `Join`. In the simulator, three nodes of four could then remove no one, and the fourth, which led
the map, still could. Any node that keeps the map can come to lead it, and any node can pass on a forged map, so we took
the change out again. Maps signed by the operator would not do either: nodes must give up a dead node's replicas with no
operator there, and a node's key can also lead a shard and write what it likes. That takes a consensus that tolerates
liars, which Raft is not. `known_issue_a_node_cannot_remove_another_without_the_operator` shows it.

**A removed node still has the invitation key,** and the authority and the operator's credentials can't be replaced.
`known_issue_a_removed_node_can_make_no_invitation` shows it. We weighed two fixes and built neither. Invitations signed
by the authority would leave the way open, since the same key makes receipts, a receipt stands in for an invitation, and
nodes must be able to issue those. A new key at each removal would void every open invitation, and the receipts by which
devices bring back what a restore lost. `cluster account suspend` stops an account that was made in this way.

A device that has not connected since a removal can't know of it.
