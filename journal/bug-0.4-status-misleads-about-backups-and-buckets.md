# The status misled about a backup and a bucket, and two commands can't be repeated

**Found by** a model that tested the operator's tools.

**How it showed.** After all data folders were put back beside a sound follower, `cluster status` said that a restore would lose "all since the nodes started, and earlier files". A restore lost nothing, and was the right cure.

**Cause.** Nodes that have heard of no cut since they started don't know the backup's age, and the status gave the worst case as a fact.

**Fix.** It now says that the loss is unknown, and points to `cluster verify`.

**Test.** `no_loss_is_claimed_while_the_nodes_have_heard_of_no_cut`.

**Cost.** None.

## What is left

We have tried no fix for these.

- In that story the status still says `stopped` rather than `forked`, and advises only `trust-disk`. We have not traced that.
- An interrupted `cluster init` or `copy-backup` can't be repeated until its folder is deleted: `known_issue_a_copy_that_was_interrupted_can_be_repeated`. Both refuse a used folder, so that they overwrite no keys and no backup.
- After pieces are put back into a bucket, other nodes go on reporting them lost. By reading, that lasts up to a minute.
