# A node that was cut off obeyed a revoked operator

- **Found by:** a model that tested operators' procedures; it was a known issue for a node with no ledger in reach.
- **How it showed:** She revoked the founder there, and that spread once the cut healed.
- **Cause:** A node read each ledger once, and obeyed after a second whether or not anyone had answered.
- **Fix:** An order that changes something needs word from most nodes or the ledger, or the newest authority's proof. A node that misses a peer also reads the ledger. See [the decision](../decisions/hearing-before-obeying.md).
- **Cost:** With most nodes and the ledger out of reach, such an order waits up to 4 s, and needs `--authority`.
- **Test:** `a_node_that_hears_no_one_obeys_only_the_authority`, `a_node_that_reaches_only_the_ledger_hears_of_a_revocation_there`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
