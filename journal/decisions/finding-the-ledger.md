# How a restore finds its ledger

## The problem

Six scripts had one cause. The ledger's place was in one operator's folder, as the text of an address, and a restore that did not find a ledger there took it that there was none.

## What was chosen

Each shard already logs the cluster's word on its ledger, so every backup has it. A restore takes the later of that and the folder's word, and looks for that id. A ledger that moves leaves a mark with its successor's place, which the restore follows.
A bucket that can't be opened is an error. A follower's folder that is not at hand still means a cold backup and a quarantine, as the manual says.

| Other options | Why they lost |
|---|---|
| Give every operator's folder every key. | A copy from before the move would still know nothing. |
| Write the place into the backup's manifest. | Backups of 0.6.0 lack it, while their shards have it. |
| Keep a ledger's id when its store gets a new address. | Words are ordered by their fields, so the place would need a revision and a gate. A move within the bucket needs neither, and costs one copy of the rows. |
| Mirror every write during a move. | Claims would have to stop writers in two stores at once, and a move would no longer shrink a ledger. |

## What can't be known

A follower's ledger that was retired while its machine was away is the same, byte for byte, as one whose cluster died at that moment. So is a snapshot of its disk. Only a witness can tell: an operator's folder that has seen the retirement or a
later record, or a device that has seen the change, which gives it back. `retired_ledger_readmits_a_removed_device` has none of those, since it restores with a folder from before, and the owner's device stays away.

We weighed having the follower note that it saw the nodes go first. A cut link looks the same, and a site that loses its power would then need a quarantine or the operator's word at every restore.
`known_issue_a_ledger_that_was_retired_out_of_reach_is_known_by_a_folder_from_before` shows the case.
