# An old copy of the operator's folder made a token that could not join

## How it showed
An independent model tester found it, on real processes. With a copy of the folder from before a restore, or from before a node was removed and added again, `cluster token` exited 0 with a token for the earlier node.
After a restore, that node then barred itself, and told the operator to remove the live cluster's nodes.

## The cause
The command asked the cluster only if the folder did not know the name and address.

## The fix
It always asks. A node that the folder knows still gets its token if no node answers, which the upgrade needs.

## The test
`an_old_copy_of_the_folder_makes_no_token_for_a_node_from_before_a_restore`. Three tests that made a token for an address that was not theirs now claim one, since it is dialled.

## What it cost
Making a token again waits 2 s for nodes that are silent.
