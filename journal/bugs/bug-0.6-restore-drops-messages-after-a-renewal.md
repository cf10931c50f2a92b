# A restore dropped the messages that came after a renewal

**Found by** seed 49 of the simulator's mode `follows`, once other changes had altered its story. Seed 2704 showed it too, and no other of 3,300.

**How it showed.** A shard went on after a power cut of most of its nodes, and the backup then left another shard behind. The restore lacked messages that were in the backup's log, and said nothing.

**Cause.** A restore leaves out receipts that may rest on a shard which was left behind, and it counted the end of a renewal among them. A shard that is renewing takes no entries, so the replay denied all those that followed. That code was the same in 0.6.0.

**Fix.** The renewal's end is replayed. Leaving it out gained nothing, since every restore begins a new renewal.

**Cost.** None.

**Test.** `a_restore_from_a_following_backup_loses_no_confirmed_removal` failed at that seed before the fix. A later change of the stories may move it off this case.

**What is left.** The dropped receipt `Assured` was [the same mistake](bug-0.6-restore-drops-a-name.md).
