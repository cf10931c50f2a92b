# An outdated follower's folder was restored with no quarantine

**Found by** a model that tested the quarantine.

**How it showed.** A device was removed after a follower's folder had been copied, or after the follower had been retired. After a restore from that folder, it read new messages.

**Cause.** The folder's cut still said that the cluster waited for it, so the restore began no [quarantine](../decisions/roll-call-after-a-restore.md).

**Fix.** `copy-backup` clears that mark in its copy, and `retire-backup` does in a folder that it can reach. Nodes may load different copies of one cut, and must agree. The mark is part of the id in their tokens, so each takes it from there.
A `before-fork` backup is written without the mark. `restore` also drops it if the cut is over a day old, if it is of an earlier era, or if the operator's folder has noted a later time at which shards served while that follower was silent or no longer listed.
The price is a quarantine after any outage of over a day.

**Test.** `a_copied_or_retired_follower_begins_a_quarantine_and_the_token_decides_for_all_nodes` and `a_cut_that_the_cluster_has_gone_on_from_begins_a_quarantine_and_keeps_its_era`.

**Cost.** `cluster restore` on a copy begins a quarantine even if the copy lacks nothing.

## A follower that stopped unseen

That fix left the mark on a follower that had stopped less than a day ago. A model that tested the operator's tools found three more ways: a follower that failed at each start counted as running, a cut that left shards behind counted as fresh, and nothing was noted once the last follower had been retired.

**Fix.** The mark is no longer set while any shard serves. The follower sets it in a round that finds no leader at all, if no gap since its last whole cut has reached the 8 s after which changes stop waiting for it. It clears the mark as soon as a shard serves again. So a follower that is killed, frozen or out of room leaves a folder that begins a quarantine.
The operator's folder also notes a retirement, and a backup that has stopped for every shard.

| Option | Verdict |
|---|---|
| Begin a quarantine after every restore. | It alone is always safe, but one sleeper would stop an account for three days after a restore that lost nothing. |
| Confirm no removal while a follower is silent. | A follower's death must stop no running cluster. |
| **Spare only a follower that saw the end.** | Chosen. |

**Tests.** `the_backup_of_a_follower_that_stopped_lately_keeps_a_removed_device_out`, `a_follower_that_stopped_after_an_outage_was_over_keeps_a_removed_device_out` and `a_follower_that_was_retired_after_a_power_cut_is_restored_with_a_quarantine`.

**Cost.** A follower that dies with its cluster, or is stopped before the last node, now begins a quarantine. The manifest is written once more at each outage.

**Left open.** A follower that is cut off from every node sees what it would if they had stopped. So does one that is stopped during an outage, if the cluster then serves unseen by this operator's folder. Both count for a day.
