# `trust-disk` readmitted a removed node

**Found by** a model that tested the operator's tools. The trusted disk had a map from before the removal, so the node's key counted again, and nothing said so.

**Cause.** The operator's folder takes the map's word for who is removed, since it must ask every node that may hold replicas. It then had no record left.

**Fix.** The folder keeps removals in a second list, which no map shortens, and `trust-disk` repeats them as it does closings.

**Test.** `a_trusted_disk_that_missed_a_nodes_removal_is_given_it_again`. **Cost.** One more look at the nodes.

**Left open.** The key counts until the command's last step. If the node runs, or the old map has too few nodes to lose one, the command fails and names it, and the key counts until `cluster remove` succeeds.
