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

## Still open
- **A node that is in the cluster can change its list of nodes.** Refusing `Drain` and `Remove` from peers would be easy,
  and would change nothing: a node can also send a forged map, or lead the map's group. It takes maps that the operator
  signs. That was not tried. `known_issue_a_node_cannot_remove_another_without_the_operator` shows it.
- **A removed node still has the invitation key,** and the authority and the operator's credentials can't be replaced.
- A device that has not connected since a removal can't know of it.
