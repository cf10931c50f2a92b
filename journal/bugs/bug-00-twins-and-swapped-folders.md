# One node's identity ran twice, or on another's data

## How it showed
In 0.2.0, a node's folder was copied and both copies were started, or its token was used again. Both processes voted, and saved
messages were lost. A node also started on another node's data folder without a word.

## Cause
Nothing tied a name to one process, or a data folder to one node.

## The fix
A data folder names its node and its cluster, and any other node refuses it. Only a node's latest [incarnation](../decisions/incarnations.md) can
be part of a majority, and one of two twins is made to exit, by name.

## Tests
In the replica simulator, all of `identity/twins.rs`, and twins and swapped folders among its random faults. On real processes,
`a_twin_is_refused_by_name_and_disturbs_nothing`, `a_node_whose_twin_took_over_while_it_was_frozen_stops_and_can_return_later` and
`data_of_another_node_or_cluster_is_refused_and_kept`.

## Cost
The protocol between nodes has a new version, so all nodes stop for the upgrade. The log has keys for the owner and the incarnations.
