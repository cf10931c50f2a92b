# `trust-disk` readmitted a removed node

**Found by** a model that tested the operator's tools. The trusted disk had a map from before the removal, so the node's key counted again, and nothing said so.

**Cause.** The operator's folder takes the map's word for who is removed, since it must ask every node that may hold replicas. It then had no record left.

**Fix.** The folder keeps removals in a second list, which no map shortens, and `trust-disk` repeats them as it does closings.

**Test.** `a_trusted_disk_that_missed_a_nodes_removal_is_given_it_again`. **Cost.** One more look at the nodes.

**That was not enough.** The key counted until the command's last step, and for good if the node ran or the old map had too few nodes to lose one. A rollback that needed no `trust-disk` undid the removal silently.

**The second fix** parts a key's refusal from the map's placement. Each node has a set of removals that its map lacks, which only grows, and refuses those nodes' links and tells devices of them. The set has three sources:
a mark in the ledger, which `cluster remove` waits for and every node lists when it starts; the briefing that `trust-disk` gives before it trusts anything; and peers.

Forcing the removal into the map was the other option. It needs a leader of the map, which a rollback may have taken, and it would shrink groups below their number of replicas.

**Tests.** `crates/sim/tests/cluster/removed_nodes.rs`. **Cost.** One LIST at each start, and one PUT and LIST by each node for a removal.

**The limit.** A whole machine that is put back knows nothing until the ledger or the operator has told it. With a ledger that answers, that is about one request after its start. To refuse all peers until then would make every restart wait for the ledger.
