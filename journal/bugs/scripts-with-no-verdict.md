# Scripts that gave no verdict, and the tests that stand for them

Testers wrote a script for each bug that they found, outside this repository. Seventeen of those could not judge 0.5.0, since they lacked a step that had been added, or their trigger no longer bit.
Each has a test here that guards the same promise. A model that had written neither matched them by their descriptions and names, and read nine of the tests. It did not undo the fixes to see them fail.

| Script | Test | How they differ |
|---|---|---|
| `closed_account_gets_in_during_trust_disk` | `a_closed_account_stays_out_throughout_trust_disk`, and its twin with a ledger | |
| `given_up_node_makes_follower_stop_a_sound_shard` | `a_node_that_was_given_up_does_not_make_the_follower_stop_a_sound_shard` | The test has one shard. |
| `old_cluster_saves_after_a_restore` | `old_nodes_that_wake_after_a_restore_save_nothing_before_they_stop`, `old_nodes_that_reach_the_restored_cluster_stop_for_good` | |
| `paused_machines_save_after_a_restore` | `old_nodes_whose_clocks_were_paused_too_save_nothing_after_a_restore` | |
| `trust_disk_after_two_dead_nodes` | `an_operators_word_revives_every_shard_that_has_a_voter_left`, `silent_nodes_are_given_up_only_once_each_is_declared_off` | Five nodes are simulated, and the command itself runs on three. |
| `backup_skips_files_after_a_fork` | `a_backup_takes_the_files_of_a_history_that_reused_its_positions` | |
| `late_follower_lets_old_disks_save` | `old_disks_wait_for_the_current_follower_however_late_and_whoever_else_speaks` | Simulated. |
| `lost_link_wedges_its_approver` | `a_lost_link_comes_back_from_a_member_at_any_time_and_from_no_one_else` | Simulated. It first waits out the quarantine, which refuses the script's second link. |
| `rejoin_strands_saved_messages` | `a_device_that_rejoins_reads_what_was_saved_meanwhile_once_a_holder_of_its_key_connects`, `new_shares_open_all_that_the_old_ones_did_whatever_their_device_could_open` | Simulated. |
| `shown_send_is_refused_after_a_rollback` | The tests that begin with `a_send_that_was_shown_is_not_refused_after_a_rollback` | Simulated. A rollback that skips no places is a known limit, with a test of its own. |
| `pasted_shares_reach_the_shell` | `pasted_shares_are_not_left_for_the_shell` | |
| `disks_that_fill_in_turn_take_no_new_node` | `disks_that_fill_in_turn_under_a_long_backlog_take_a_new_node` | Its disks are simulated, so it can't show a real file system's rounding. |
| `full_browser_shuts_the_app` | "a browser that can store nothing more shows what it has, and can be erased" | It tries one amount of room, and the script several. |
| `full_browser_cannot_be_erased` | The same, and "a device can be erased while the browser's quota is full" | They accept the page's true word that a new device would not fit. |
| `journal_reads_exhaust_memory` | `an_accounts_open_answers_are_bounded_and_hold_up_none_of_its_other_devices`, `the_calls_in_line_are_bounded_in_bytes`, `long_journals_that_many_accounts_ask_for_and_never_read_hold_bounded_memory` | The script wants a page of 100 kB, and pages now end at 64 KiB. The last test has full pages, eight times the connections, and a lower cap on the processes' peak memory. |
| `overload_outlasts_a_lost_zone` | `an_overload_ends_soon_after_a_lost_zone_is_back` | Its CPU is simulated, so it needs no quiet machine. |
| `corrected_clock_keeps_wakeups_refused` | `a_token_is_not_kept_once_the_clock_is_put_back` | It tests the token alone. |

The first five lacked only the operator's `--off`. With that added, and nothing else changed, each held once on `5e351984`. `late_follower_lets_old_disks_save` and `corrected_clock_keeps_wakeups_refused` had held unchanged on a slightly earlier commit.

## One script that fails on purpose

`upgrade_after_a_restore_loses_a_group_removal` holds on 0.5.0, and fails since `8efa4032`, which took out the repair of changes that a restore lost of a group from before 0.4.0. The admin and the other member then refuse to send, and say whom to remove again.
The same story holds if the removal was made under 0.4.0, 0.5.0 or this release. [The manual](../../docs/upgrading.md#old-data) says so, and the known issues list it.
