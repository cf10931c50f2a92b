# A closed account got in during `trust-disk`

**Found by** a model that tested the operator's commands. The trusted disk had missed a closing, and for some seconds the account wrote and read in its old group.

**Cause.** The command repeated the closings only once every shard served.

**Fix.** It first hands them to every node that answers. A leader logs them straight after the era's jump, and before any other command. They can't go before the jump, since a closing writes entries in groups,
which would take `seq`s of the lost history.

**Test.** `a_trusted_disk_that_missed_a_closing_never_serves_without_it`. **Cost.** One more entry for each 32 decisions, in each shard and at each node that comes to lead it.

Nodes at first held the closings in memory, and now save them in their logs (`a_node_that_restarts_during_trust_disk_keeps_its_closings`).

A node that peers reached but the operator didn't could still lead without them. If the folder has any closing, the command now refuses while such a node runs (`disks_are_not_trusted_while_a_node_that_runs_cannot_be_told_of_a_closing`).

**Left open.** By reading, a node that starts during the command can lead without them until the command's last step, which still repeats them.
