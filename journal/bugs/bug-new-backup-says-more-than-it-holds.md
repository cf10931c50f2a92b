# A backup said more of itself than was true

An independent model tester found both of these, on real processes.

## `ready` while a shard was missing

A follower was started again on its folder while some shards had no leader. It printed `ready`, which says that the folder holds all that is saved. A restore from there lacked a message that had been saved before it started.

Cuts go on without a shard that has no leader, and any cut counted as ready. Now only a cut with all shards does, and until then the follower reports `behind`.
`a_follower_that_starts_while_a_shard_has_no_leader_is_ready_only_once_it_has_one` shows it. The cost is that whatever waits for `ready` waits until every shard has a leader.

## Two folders of one age

With two followers, a removal waits only for the first that has it, and the manual said to restore from the folder that `cluster verify` calls the newest. One follower was 250 ms away. Both folders had the same age in 9 of 13 tries, and a
restore from the far one let a removed device send.

The age is in whole seconds, by each follower's own clock, and counts from when the cut was saved. So `verify` now also gives `entries`, the sum of the shards' positions in the cut, and the manual says to go by that.
In the tester's case the near folder had more in 8 of 8 tries. `the_folder_with_the_later_cut_counts_more_entries_although_it_was_saved_first` is the test.

## Two cuts whose markers crossed

Such cuts can each hold entries that the other lacks, and no single number orders those. A model review built the case in the simulator. One node is cut off from its peers, and is far from one follower. That follower's marker
reaches the other nodes before a removal, and the lone node after 50 more messages. The near follower saves the removal, and dies. The far one's folder then counted more entries, and a restore from it undid the confirmed removal.

No count can be right there, so a removal now also waits for a later cut of every other follower that is running. Either folder then has it. A follower counts as running for 8 s after its last marker, and a new run in the same folder ends the old one.
`the_folder_with_more_entries_has_a_confirmed_removal_although_two_markers_crossed` failed before that.

The first version held removals up for seconds after a node restarted, since its peers repeat the last marker of runs that have ended (`a_removal_does_not_wait_for_a_followers_earlier_run`). The second counted a run only once it had reached the node itself, or
two of its rounds had. A model review doubted that, and the simulator undid a confirmed removal with a first round that only a peer had passed on (`a_removal_waits_for_a_follower_whose_first_round_a_peer_has_passed_on`).
Now every marker counts, except one that a peer repeats and no longer waits for itself. A repeat also names the run's folder, so that the next run there ends it
(`a_removal_does_not_wait_for_a_run_that_ended_just_before_its_node_restarted`). An independent model tester then found that a rolling restart kept a dead follower running, since each node began the 8 s afresh.
A repeat now gives the time that is left (`a_rolling_restart_does_not_keep_a_dead_follower_running`).

The cost is that a removal takes as long as the slowest follower, and up to 8 s just after one of several has died, or has been replaced by one with a new folder.
