# A rehearsal stopped the live cluster

**Found by** a model that read the manual.

**How it showed.** `restore` claimed the ledger's bucket on a network that reached no node, and every live shard stopped.

**Cause.** It could ask only the nodes whether they run.

**Fix.** It asks through the bucket. It stores an empty object, and the node that leads the first shard answers with another. `--stop-old-nodes` claims all the same. Watching for new records would have missed an idle cluster, and a pulse would have cost a write every few seconds.

**Cost.** One LIST every 2 s for the whole cluster, and 4 s in a restore whose ledger is in a bucket.

**Test.** `a_rehearsal_that_reaches_only_the_ledger_does_not_stop_the_live_cluster`

**What is left.** A cluster whose first shard has no leader, or whose bucket takes over a second to answer, is stopped as before.
