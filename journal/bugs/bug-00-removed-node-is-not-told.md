# A removed node was never told so, and slowed devices

## How it showed
In 0.2.0, a node that had been removed was started again. It accepted devices that it could not serve, and some sends waited on it.

## Cause
Its peers dropped its links without a word.

## The fix
A peer [answers its handshake with "removed"](../decisions/reaching-a-node.md#a-removed-node), and it logs that and exits 0.
[Bug 48](bug-48-removed-nodes-get-back-in.md) covers removed nodes that try to get back in.

## Test
`a_node_that_was_removed_while_dead_says_so_and_stops`, on real processes.

## Cost
One more answer in the handshake between nodes.
