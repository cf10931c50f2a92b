# A restore that was begun earlier could still be founded

**Found by** a model that tested the operator's commands, in three ways. `cluster status` founded a restored cluster beside old nodes that answered that very command. Tokens from before a closing
founded a cluster in which the account was open. Tokens from before a `trust-disk` founded one in an earlier era, where two devices gave one message different `seq`s.

**Cause.** Only `cluster restore` checked that the old cluster was gone, and it fixed the era and the closings in the tokens. The founding came at any later time, from any command, with no check.

**Fix.** Only `cluster wait` founds a restore, and it refuses while an old node answers. The operator's folder cancels the restore when it sees an old shard with a leader, begins an era, or records a
closing or reopening. An old node that merely answers cancels nothing, since one stray reboot would then cost hours of loading. The folder goes on asking at a cancelled restore's addresses, because
another copy of it may have founded that cluster.

**Tests.** `pending_restores.rs` in `devcluster`, and `a_later_era_ends_a_restores_tokens`.

**Cost.** After a cancellation, the backup is loaded again on each node. A script that founded a restore with `status` must use `wait`.

**Left open.** A copy of the folder knows only of what was done through it.
