# A majority with sound disks did not serve

## How it showed
In 0.2.0, all nodes were killed and all but one came back, and every shard waited for the last. A second disk that was wiped during a
rebuild stopped shards although one voter had everything. And `trust-disk` did not help once two nodes were gone for good.

## Cause
A restarted replica needed all its fellows, or a peer that had seen it stop, and after a common kill there was none. Nothing could
strike out a voter without a majority.

## The fix
A restart whose disk has every counted write [goes on as if it had only paused](../decisions/incarnations.md). The survivor of two voters rebuilds
the others, and [serves once there is a second copy](bug-02-needed-voter-removed.md). After reboots, where only an operator can know, one
`cluster trust-disk` ends the wait everywhere, also without nodes that are gone. [Bug 63](bug-63-sound-majority-waits.md) had two further forms.

## Tests
`after_all_are_killed_a_majority_serves`, `a_second_wipe_at_any_moment_of_a_rebuild_stops_no_shard` and `identity/operator.rs` in the
replica simulator. On real processes, `after_kills_a_majority_serves_but_after_reboots_it_takes_one_command` and
`shards_go_on_without_nodes_that_are_gone_for_good`.

## Cost
The count needs a `/dev/shm` that outlives the process. Without one, each restart counts as a reboot.
