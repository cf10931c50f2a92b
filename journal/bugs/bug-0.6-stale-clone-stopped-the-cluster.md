# A stale clone stopped the live cluster

- **Found by:** a model that tested the ledger.
- **How it showed:** Snapshots were booted where they reached the bucket, and half of the live shards stopped as superseded.
- **Cause:** Each shard was compared with the ledger alone, so the quiet ones claimed.
- **Fix:** A shard that opens again claims only once the node's other replicas have been compared, and never beside one that has halted. It waits 10 s at most for one that is down. We did not make it wait for every shard of the cluster, since one shard that is down would then stop all.
- **Cost:** A shard opens about half a second later after a power cut. Beside a forked shard, others that were opening wait for the recovery too.
- **Test:** `a_clone_that_is_behind_in_one_shard_claims_none`. The tests came after the fix, and fail with it switched off. The finder's script failed before, and holds now.
