# `verify` took the backup's word for which files it needs

**Found by** a model that tested files. A folder that 0.4.0 had extended after a rollback had passed over some pieces, and `verify` and `restore` approved it.

**Cause.** Both read only the pieces that the backup's own lists name.

**Fix.** They now also read the rows of each shard's copy and the commands in its log, and collect the files that messages carry. Each piece must be listed, or noted as lost by the cluster, or newer than the time from which the backup admits to being behind.
A backup that leaves a bucket out is not judged. Loading the shards would be exact, but needs as much free disk as the cluster has data. The scan differs only in counting a logged message that was then refused.

**Test.** `a_backup_whose_lists_miss_a_sent_file_is_not_whole`, with the message in a copy and in the log.

**Cost.** Both commands read the copies and the log again, and hold the sent files' hashes in memory. We did not time it.

## A follower that ends a power cut

A model that tested the operator's tools found that such a follower claimed files which it had never copied. It asked once whether the cluster had any, while the shards were waiting for that very follower and could not say.
Unless the cluster is whole, it now keeps the folder's earlier date. `a_follower_that_ends_a_power_cut_claims_no_files_that_it_missed` shows it.
