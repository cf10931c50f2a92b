# The status misled about a backup and a bucket, and two commands can't be repeated

**Found by** a model that tested the operator's tools.

**How it showed.** After all data folders were put back beside a sound follower, `cluster status` said that a restore would lose "all since the nodes started, and earlier files". A restore lost nothing, and was the right cure.

**Cause.** Nodes that have heard of no cut since they started don't know the backup's age, and the status gave the worst case as a fact.

**Fix.** It now says that the loss is unknown, and points to `cluster verify`.

**Test.** `no_loss_is_claimed_while_the_nodes_have_heard_of_no_cut`.

**Cost.** None.

## Three more, fixed later

**The status said `stopped` rather than `forked`, and advised only `trust-disk`.** A replica compared itself with the follower only on its way to voting. One that knew its disk to be old never got that far.
It now compares too, once every voter has answered, which changes only what it says (`disks_that_are_known_to_be_old_say_that_the_backup_has_more`).

**Pieces that were put back counted as lost for up to a minute,** since nothing tells a node of that, and it looked once a minute. Looking more often would cost a bucket a request for each lost piece each time.
So a status first has the node look, and the look ends after eight misses. It finds all pieces if all are back, and takes turns through them otherwise
(`the_first_status_after_pieces_are_put_back_calls_none_of_them_lost`).

**An interrupted `cluster init` or `copy-backup` could not be repeated.** Each now writes its last name last.
