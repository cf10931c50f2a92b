# A rehearsal from an older backup stopped an upgraded cluster

**Found by** a model that tested restores.

**How it showed.** `restore` claimed the ledger of a live cluster at version 7, when given a backup from before `cluster upgrade`.

**Cause.** It [asked through the bucket](bug-0.6-rehearsal-stops-the-live-cluster.md) only if the backup's version was 7, which says nothing of the cluster's.

**Fix.** It always asks.

**Cost.** 4 s in a restore from an older backup whose ledger is in a bucket.

**Test.** Only the tester's script, which needs the programs of 0.6.0.
