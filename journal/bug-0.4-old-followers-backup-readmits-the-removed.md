# An outdated follower's folder was restored with no quarantine

**Found by** a model that tested the quarantine.

**How it showed.** A device was removed after a follower's folder had been copied, or after the follower had been retired. After a restore from that folder, it read new messages.

**Cause.** The folder's cut still said that the cluster waited for it, so the restore began no [quarantine](roll-call-after-a-restore.md).

**Fix.** `copy-backup` clears that mark in its copy, and `retire-backup` does in a folder that it can reach. Nodes may load different copies of one cut, and must agree. The mark is part of the id in their tokens, so each takes it from there.
A `before-fork` backup is written without the mark. `restore` also drops it if the cut is over a day old, if it is of an earlier era, or if the operator's folder has noted a later time at which shards served while that follower was silent or no longer listed.
A follower that stopped unseen less than a day ago keeps it, since it looks like one that stopped with the cluster. The price is a quarantine after any outage of over a day.

**Test.** `a_copied_or_retired_follower_begins_a_quarantine_and_the_token_decides_for_all_nodes` and `a_cut_that_the_cluster_has_gone_on_from_begins_a_quarantine_and_keeps_its_era`.

**Cost.** `cluster restore` on a copy begins a quarantine even if the copy lacks nothing.
