# A backup in a bucket ignored the memory budget

- **Found by:** a model that tested load.
- **How it showed:** A node with a budget of 128 MiB took 440.
- **Cause:** The backlog and the cache had fixed sizes, all shards folded at once, and no one took the replicas' writes while a request hung.
- **Fix:** The sizes are shares of the budget, two shards fold at once, and writes are taken each second whatever the bucket does.
- **Cost:** A small node copies a shard's rows again after a shorter outage.
- **Test:** Only the finder's script, since memory is shown by measurement. It failed before, and holds now.

With an eighth of the budget for the backlog, the script held once and then failed, at 265 MiB of the 256 that it allows. A pack that hung also kept its batches. With those freed and the shares halved, three runs took 224 to 232 MiB.
An outage still adds about 80 MiB, which we have not traced.
