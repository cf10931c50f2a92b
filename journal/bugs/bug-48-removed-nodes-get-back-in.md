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

## A removed node's disk could make invitations
Every node had the key that made invitations, and the same key makes the receipts that bring a lost account back without one.

Invitations are now signed by the authority, whose certificate every node has had since 0.2.0, so no key had to be handed out. A code of the old kind works until a node has been removed or the cluster restored.
After that no one can tell it from a forgery. The store keeps each account's invitation, and puts it in the receipt for its first fact, which only its own devices get. A lost account claims it again as it returns. A new key at each removal was the other option. It would have voided every open invitation and every receipt.

`a_removed_node_can_make_no_invitation` was expected to fail before. `crates/sim/tests/cluster/invitations.rs` has the old codes, and a lost account that returns late from a linked device.

A code now has about 195 characters in place of 48, a sign-up takes one more command and one more signature check, and a receipt is one byte longer.

## A removed node's key could make accounts
It could forge the receipt of a lost account. We once made such an account bring its signed invitation, which [stranded real accounts](bug-new-lost-account-cannot-return.md), and undid that.
Since then, [a home can bring its account back with a new invitation](bug-new-old-account-does-not-return.md), so the rule strands no one, and it is back with no exceptions. An invitation that another account holds does not count, since the old disk has those too.
`a_removed_nodes_receipt_makes_no_account` and `an_old_nodes_receipt_makes_no_account_after_a_restore` were expected to fail until then.

The cost is a step for the operator if a backup lacks an account that was made with a code of 0.2.0. Whoever has an old node's key can still use a genuine invitation that no account holds, even one that has expired or whose account has yet to return.
That key could sign receipts while the invitation was good, so its forgery has the very bytes of a lost account's return. Refusing it would strand every such account again.

## Still open
[Operators' keys](../decisions/operators.md) has since closed the asking for a removal, and made the authority replaceable. What follows on forged maps still holds.

**A node that is in the cluster can change its list of nodes.** We tried having the map's leader refuse every request
from a peer but its own `Join`. In the simulator, three nodes of four could then remove no one, and the fourth, which led
the map, still could. Any node that keeps the map can come to lead it, and any node can pass on a forged map, so we took
the change out again. Maps signed by the operator would not do either: nodes must give up a dead node's replicas with no
operator there, and a node's key can also lead a shard and write what it likes. That takes a consensus that tolerates
liars, which Raft is not. `known_issue_a_node_cannot_remove_another_without_the_operator` shows it.

No check at the receiver can close that. Take three keepers of the map, A, B and C. Since a dead node's replicas must move with no operator there, any two must be able to change the map without the third.
Let B's key be stolen, and the link between A and C be slow. A then sees just what it would see if C were dead and B honest, so it must agree to give C up. C sees the same of A, and the thief has two maps, each without an honest node.
To tolerate one liar takes four replicas and another consensus, for every shard. An operator's signature on removals alone would only change the word in the map from `removed` to `dead`.

**The attempt with signed orders** is commit `4c56165d`, in the replica's simulator, with a stand-in for the signature. The map kept the operator's last order for each node. Every node refused a map that drained, removed or left out a node with no such order, or with an old one.

| The thief, one node of five | Result |
|---|---|
| It asks for a removal, or passes on a map with one. | Refused. The operator's order then removes the thief. |
| It passes on a map that calls the others dead, every 500 ms. | No node is emptied. |
| It does so every 5 ms. | **After 30 s it holds every replica, and the other four hold none.** |

That is worse than a drain, and no operator's signature can cover a death. By reading, the same key can also tell a peer or a device directly that a node is removed. So the orders would have cost a format and a migration, and denied a thief nothing. They were taken out.

The authority and the operator's credentials can't be replaced.

A device that has not connected since a removal can't know of it.
