# A node that could not reach the ledger kept its shards

**Found by** models that tested the ledger and tried public reports, with `node_cut_off_from_the_ledger_keeps_its_shards` and `one_wrong_clock_stops_changes_and_the_backup`. A third of all changes failed for as long as the node ran.

**Cause.** A leader logged that the ledger was down, and went on leading.

**Fix.** Such a node probes the ledger, and asks its peers to. If only theirs succeed, it counts as cut off, like a node that lacks a link, and hands over what it leads. Handing over on its own failure alone would have made every node unfit in an outage, which also holds back repairs. Nothing is sent while all is well.

**Test.** `a_node_that_alone_cannot_reach_the_ledger_leads_nothing_until_it_can`. It was written with the fix, and the scripts showed the failure.
