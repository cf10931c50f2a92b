# Old disks served in a lane that the other nodes had given up

**Found by** a model that tested lanes. Six nodes went from two lanes to one, and a shard's three homes were then put back to earlier snapshots. Each logged that its disk was old, yet its second lane served, with none of 50 saved messages.

**Cause.** Each lane was judged alone, by the same lane of its peers. Those lanes were gone, so no one spoke, and the replicas took it for a power cut.

**Fix.** Each lane stores how often its node's disk was found old, in the same write as the finding, and a lane whose number is behind takes its own disk for old. A flag in memory would have been lost in a kill between the two lanes' writes.
The first draft passed every finding on. That would have stopped sound lanes when one lane's folder alone is put back, so what the node's own counts find spares a lane that the counter has just vouched for.
It would also have let a newly opened lane, which hears that an operator gave up its earlier life, call the whole node old. So an empty lane passes nothing on.

**Cost.** One key in each lane's log, which 0.6.0 ignores. If one lane's folder is put back and its machine reboots, the other lanes catch up from their peers before they vote.

**Test.** `old_disks_wait_in_a_lane_that_the_nodes_which_know_better_have_given_up`, which failed before the fix.
