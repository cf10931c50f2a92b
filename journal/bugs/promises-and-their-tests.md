# The promises and their tests

This page lists the tests that would fail if [a promise](../../docs/promises.md) did not hold. Run one with `cargo nextest run --workspace NAME`.

| | Promise | Tests |
|---|---|---|
| P1 | "Saved" means on the disks of most of the shard's replicas, and a saved message stays. | `killing_any_node_under_load_loses_nothing`, `killing_all_nodes_at_once_loses_nothing`, `every_promise_holds_through_node_faults`, `the_checker_notices_disks_that_ignore_syncs` |
| P2 | While most replicas are out of reach, a send fails. Nothing holds it back and calls it saved. | `without_a_majority_a_send_is_refused_and_never_appears`, `an_unconfirmed_send_is_fenced_before_it_is_called_refused` |
| P3 | The same facts give the same account state and keys, to the byte, however they arrived. | `order_repeats_and_batches_make_no_difference`, `the_journal_agrees_with_the_reference_after_every_fact`, `the_published_vectors_hold` |
| P4 | Once a partition ends, every running device is in step within 30 s. | `cut_links_break_no_promise`, `every_promise_holds_through_node_faults` |
| P5 | Every member device can decrypt what was sent to its account, even with only its own keys and the store. | `members_open_every_used_epoch_and_out_devices_no_safe_one`, `a_member_reads_from_each_joining_to_each_leaving_on_any_device`, `missing_links_are_noticed` |
| P6 | A removed device decrypts nothing that is sent after its removal. | `every_promise_holds_through_bad_traffic_and_theft`, `a_lying_store_breaks_no_safety_promise`, `a_store_that_admits_stale_sends_is_noticed` |
| P7 | What a device signs after its removal is neither saved nor shown. | `nothing_is_saved_past_a_told_removal_and_history_matches_the_pushes`, `a_fork_of_a_removed_devices_chain_does_not_count`, `a_device_that_does_not_wait_for_cuts_is_noticed` |
| P8 | No device shows a message twice, or ahead of an earlier one from the same sending device. | `pipelined_sends_keep_their_order_through_bad_weather_and_rotations`, `one_senders_messages_keep_their_order_across_conversations`, `an_id_that_its_sender_uses_again_shows_once` |
| P9 | A gap in one sender's messages delays no one else's. | `a_withheld_message_holds_back_only_its_sender_even_across_a_restart`, `a_member_cannot_stall_a_group_by_naming_an_epoch_that_no_one_can_fetch` |
| P10 | One device, or enough recovery shares, is all it takes to read the whole history and carry on. | `mail_that_came_while_no_device_existed_is_read_after_recovery`, `a_recovery_that_dies_at_any_step_is_finished_by_repeating_it`, `an_account_lives_through_links_removals_a_lost_cache_and_recovery` |
| P11 | Losing any one device loses no message key. | `a_deleted_cache_comes_back_as_history_and_not_as_news`, `junk_links_do_not_cut_a_new_device_off_from_history` |
| P12 | A node that dies, freezes, is cut off or restarts may delay an answer, but never makes it wrong. One with an old or empty disk neither votes nor answers until it has caught up. | `nodes_that_die_or_freeze_break_no_promise`, `bad_disks_break_no_promise`, `wiping_every_disk_in_turn_loses_nothing`, `flipped_bits_in_any_file_give_no_wrong_answer` |

## Edges

| | Edge | Tests |
|---|---|---|
| P2 | A send that may have reached a replica is *unconfirmed*, as is one handed to a node that has gone silent. The device finds out later whether it was saved, and says so, [unless the cluster has lost data meanwhile](../../docs/promises.md#assumptions). | `an_unconfirmed_send_that_was_saved_settles_as_saved_and_the_same_text_can_be_sent_again`, `without_a_majority_no_send_is_called_saved_and_each_ends_as_reported` |
| P6, P7 | They hold for everyone from the moment the removal is reported *confirmed*. Before that, they hold on each device that has the removal. | `a_removal_is_not_confirmed_while_its_cuts_are_missing`, `a_sender_that_holds_a_removal_does_not_send_under_an_epoch_that_the_store_keeps_offering` |
| P8 | Order always holds inside a conversation. Between conversations it holds if the first message was saved before the second was begun. | `order_holds_across_the_line_between_history_and_news`, `order_across_conversations_survives_a_save_that_was_learned_by_reading`, `sends_that_overlap_may_cross_between_conversations_only`, `order_holds_however_many_conversations_a_sender_has_written_in_since` |

Further limits:

- **P2:** a device that is removed before it has settled a send learns how that ended once its removal is confirmed.
- **P4:** agreement can take longer after a severe overload. By extrapolation, two million devices can't all return in 30 s. These are [known issues](../../docs/known-issues.md).
- **P5:** a key that a thief or a hostile member has spoiled needs another account that was given it, in the group or
  not, to come online (`a_key_is_repaired_after_the_asker_or_all_the_others_have_left`). Until then its messages are
  placeholders (`with_no_one_to_repair_it_placeholders_show_until_someone_does`).
- **P8:** a device whose home is put back to an older copy shows again what came since that copy.
  Two copies of a home that run at once take turns to send (`two_copies_of_a_home_keep_one_order_before_either_hears_of_the_other`).
  A placeholder stands in its message's place, and the text follows as a `repaired` event.

## Being current

| What happens | Outcome | Tests |
|---|---|---|
| A sender's device is removed, and the remover goes offline before it has finished. | A reader who knows of the removal can't tell that device's unread messages from a thief's. It reports them as `held`, and shows them once the removal is finished. | `a_message_that_waits_for_a_removal_keeps_the_device_from_being_current`, `a_message_that_waits_for_a_removal_is_announced_and_then_shown` |
| No device of that account ever connects again. | Those messages stay held, so the reader is never current. Other senders' messages show, and it can send, link and recover. In a group whose latest change of members that device made, sends are refused with that reason, since a thief may have chosen the members (a [known issue](../../docs/known-issues.md)). If that device had put the reader out, a new device holds the group from the reader's return on. | `a_removal_that_is_never_finished_costs_a_new_device_only_what_the_removed_one_signed` |
| The proof that a message counts needs facts that the reader lacks. | It fetches them and asks again before its sync ends. | `a_proof_that_needs_facts_is_asked_for_again_before_the_sync_ends` |
| A shard that a message depends on stops answering. | The device says that it is behind, and what it waits for. | `a_device_that_was_current_says_when_facts_do_not_come` |
| Any story of the simulator, while the store is honest | Each claim is checked against the device's disk. | `a_device_that_says_current_while_it_holds_a_message_is_noticed` |

## Rollbacks and copied homes

| What happens | Outcome | Tests |
|---|---|---|
| Every node is rebooted onto an old disk while no backup follows, and as much is written again before a reader looks. | The reader warns, and misses nothing. It reads again only what has lost entries. | `a_reader_misses_nothing_however_much_is_written_again_before_it_looks`, `a_conversation_that_is_written_again_below_the_cursor_is_found`, `only_a_conversation_that_has_lost_entries_is_read_again` |
| A device is linked just before a rollback, and first connects after it. | Messages in the places of the lost history are shown as new. | `messages_in_the_places_of_history_that_a_new_device_never_saw_are_news` |
| A sender has not yet noticed the loss, or can't. | Its message is readable, and is shown as new. | `a_message_is_not_saved_under_a_lost_key_whose_generation_another_now_has`, `a_sender_that_has_forgotten_what_a_rollback_lost_is_not_taken_for_history` |
| A sender or a reader has only just reconnected, or can't reach the shard that was rolled back. | Each sender's messages keep their order across conversations. | `a_reader_that_has_only_just_reconnected_does_not_take_a_lost_message_for_a_hinted_one`, `a_hint_at_a_lost_message_still_follows_those_that_it_stood_for` |
| Only some shards go back and a reader's node has yet to notice, or the messages before and between two others are lost. | That order holds there too. | `a_reader_that_believes_itself_current_does_not_take_lost_messages_for_a_hinted_one`, `two_messages_that_each_hint_at_a_lost_one_keep_their_order` |
| A home is put back from a copy, or is used in two places. | It warns, and sends nothing until it has found the messages that it had forgotten. | `a_rewound_home_sends_nothing_for_as_long_as_a_shard_hides_what_it_has_forgotten`, `two_copies_of_a_home_that_run_at_once_are_both_told_and_keep_one_order` |
| A shard is down when a device starts. | It sends elsewhere if it had stopped cleanly. But a process's first message needs its own account's shard, and a first send to a name needs the shard of the account's chat with itself. After a crash, its sends are refused until the shard is back and can write. | `a_home_that_stopped_in_good_order_sends_while_another_shard_is_out_of_reach`, `a_first_message_is_refused_while_the_shard_of_its_own_account_is_out_of_reach` |
| A send's key is used again. | "Saved" is said only of the same text, held by the cluster now. | `another_text_under_a_used_key_is_never_called_saved`, `a_key_that_is_repeated_after_a_loss_saves_its_text_again` |

A rollback has already broken P1, and the store uses the lost places again. A device that held lost entries of a conversation adds 2^40
to the `seq` of its later messages, so that they still sort last, and [other devices don't](bug-38-two-seqs.md#after-a-rollback). A message's `id` is the same everywhere.
Lost changes to a group come back as after a restore, but [where devices can't tell](bug-new-joining-lost-in-a-rollback.md#what-is-left) a return from an earlier joining, the departure wins. If the rollback loses the place where a new device's history
ends, the rest stays history, provided that the conversation was among its account's 32 most recent, and fewer than 256 entries of its history are lost (and less than 512 KiB of them). A recovered or rebuilt device must also have had a moment to note or read the end of that history. Until a linked one has, those conversations share 1,024 such entries, which is 32 each if all are busy.
Otherwise that device [shows as new](bug-new-history-ends-in-a-lost-log.md#what-is-left-history-that-is-shown-as-new) whatever it had not yet loaded of that conversation.
If a restore follows such a rollback before a linked device first connects, and the history has over 2,048 entries, the messages from between the two can be shown out of order.
All of these are [known issues](../../docs/known-issues.md).

Two things also rest on the nodes' clocks. Beyond those limits, a new device that had not yet loaded some history goes by
the store's time to tell that history from what has replaced it. If the clocks went back too, a new message can be filed as history: it is
in the conversation, but is not announced. That is a [known issue](../../docs/known-issues.md) too, and [the journal](../decisions/log-hashes.md#history-that-a-device-never-saw) says why.
So is this: a device that is rebuilt or recovered while a shard is out of reach also goes by that time. If [a clock is wrong and is not overruled](bug-new-rebuild-in-an-outage-hides-news.md#what-is-left),
it can take a new message for history, or show an old one again.

### Three hard cases

`cargo test -p lanternpost-lab --test scenarios` plays each on real node processes at a reduced size.
[The lab](../../docs/testing.md#the-lab) plays them in full.

| Test | What happens |
|---|---|
| `race` | A stolen phone is removed while a laptop is added, with thousands of messages on their way. |
| `sleeper` | A device comes back to a long backlog under hundreds of keys, with one message withheld. |
| `compaction` | Late facts arrive behind the checkpoints of very long journals, and every reduction agrees. |

## Crossed changes and thieves

| What happens | Outcome | Tests |
|---|---|---|
| One stolen device of three or more tries to take the account. | An owner who holds the others and answers within three days keeps it. | `a_thief_with_one_device_does_not_take_the_account`, `a_barred_device_is_told_why_and_catches_up_once_the_others_outvote_the_thief`, `a_device_that_the_thief_removed_keeps_its_vote_in_either_order` |
| A barred device uses a node that is cut off from its account. | Once the bar is reported, that device saves nothing and is given nothing new. | `a_gateway_that_has_not_heard_of_a_bar_saves_no_send_and_pushes_nothing`, `a_sign_in_at_a_stale_replica_lets_a_barred_device_read_nothing`, `a_bar_is_not_reported_while_a_shard_has_not_taken_it` |
| The thief dates a removal back, to undo an approval or a policy. | Refused. | `a_removal_that_is_dated_back_undoes_no_approval_and_no_policy` |
| The thief and the owner have one device each. | Neither gains by waiting, and the shares decide. | `on_a_tie_the_bars_stay_for_good_and_the_shares_decide` |
| One device is all that is left. | It shuts the others out and chats at once. It links at once with the shares, or after three days. | `a_thief_who_ignores_its_bar_is_pushed_nothing_and_can_change_nothing`, `a_running_survivor_finishes_its_removals_and_its_link_unasked`, `a_removed_device_can_neither_bar_the_survivor_nor_stop_its_wait` |
| The only device removes itself. | Refused. | `the_only_device_cannot_remove_itself_and_any_other_can` |
| A removal and an add cross. | Both count. The new device reads everything, the removed one nothing later. | `a_removal_and_a_concurrent_add_both_stand`, `a_removal_and_an_add_that_cross_both_stand` |
| A removed device dates an add back, and the added device adds another. | Neither is a member. | `a_back_dated_add_is_void_and_so_is_all_it_grants`, `back_dated_grants_are_void_even_if_the_store_offers_them` |
| One copy of an add has a signature missing. | It is invalid in every order of arrival. | `a_copy_that_lacks_an_attestation_is_invalid_in_any_order` |
| A thief removes itself in another device's name. | Invalid. | `a_thief_cannot_name_another_device_as_author` |
| A longer branch never saw a device come and go. | Nothing is sent under that branch. | `a_deeper_rotation_that_missed_a_removal_is_not_the_sending_epoch` |
| A policy asks for no signatures. | Invalid. | `a_threshold_of_zero_is_invalid` |
| Two devices race for the twelfth place. | The loser is told why. | `of_two_adds_at_eleven_members_one_is_refused`, `of_two_adds_that_cross_at_eleven_one_is_refused_and_told_so`, `the_approver_that_loses_the_twelfth_place_is_told_even_after_a_restart` |
| A void device's keys are offered again. | Refused. | `a_void_device_cannot_join_again` |
| New shares cross a policy change that outranks them. | The new shares work. | `a_new_recovery_key_survives_a_better_ranked_policy`, `new_shares_stand_against_a_policy_change_that_crosses_them` |
| The first device dates its own removal back to the start. | Refused, since all the others would be void. | `the_first_device_cannot_void_the_rest_by_removing_itself_long_ago`, `s1_a_back_dated_self_removal_cannot_void_the_other_devices` |
| A thief breaks the links to older epochs. | The next device still gets all history. | `junk_links_do_not_cut_a_new_device_off_from_history` |
| Several devices merge the same heads together. | They agree, and stop writing. | `members_that_settle_at_once_stop_at_once`, `members_that_settle_at_once_stop_after_one_round` |
| A thief floods the journal during a recovery. | The recovery takes a few steps all the same. | `a_thief_who_hops_between_keys_cannot_starve_a_recovery`, `a_thief_who_writes_flat_out_cannot_hold_off_a_recovery` |
| An add is proposed before a removal and completed after it. | Its links lead the removed device to nothing new. | `an_add_completed_on_old_parents_links_nothing_newer`, `an_add_completed_after_a_removal_leaks_nothing_through_its_links` |
| A device comes and goes, and the store keeps offering the epoch from before. | A sender who knows of the removal won't use it. | `an_old_epoch_is_unsafe_once_a_later_device_is_removed`, `a_sender_that_holds_a_removal_does_not_send_under_an_epoch_that_the_store_keeps_offering` |
| A copy of a refused send turns up late. | It is not saved. | `a_refused_send_never_appears_even_if_its_duplicate_arrives_later`, `after_a_fence_a_late_copy_never_appears` |
| A save goes unanswered while the key changes. | The message shows once, and the next follows it. | `an_entry_whose_answer_is_lost_while_the_key_goes_stale_shows_once_and_is_chained_to` |
| An old registration arrives after a newer one. | It changes nothing. | `s3_a_late_registration_with_an_older_epoch_is_ignored`, `a_late_registration_reply_with_an_older_epoch_is_ignored` |
| Someone leaves a group, removes a device, and recovers. | That device's messages are still in the history. | `someone_who_leaves_removes_a_device_and_restores_still_reads_what_it_sent` |

## Backups

| What happens | Outcome | Tests |
|---|---|---|
| A backup is taken under load. | It holds no effect without its cause, and removals hold after it is restored. | `a_backup_is_one_cut_and_removals_hold_on_both_sides_of_a_restore` |
| A backup follows, and the cluster is lost. | At most 2 s of messages are lost, and no confirmed change to an account or to a group's members. | `a_restore_from_a_following_backup_loses_no_confirmed_removal`, `a_change_is_answered_only_once_a_later_cut_is_saved`, `a_restore_from_a_following_backup_loses_two_seconds_at_most` |
| A backup follows, and every disk is put back. | The shards that lack anything stop before they serve, and `status` fails. A restore loses no more than above. | `disks_that_lack_what_the_backup_has_never_serve_and_a_restore_loses_no_change`, `a_power_cut_heals_by_itself_whatever_has_become_of_the_follower` |
| That backup stops. | Changes take effect at once. After 8 s they are confirmed with `backed_up: false`, and `status` fails. | `a_removal_waits_for_the_backup_but_not_for_one_that_has_stopped` |
| A restore loses changes to a group, or the whole group. | Any device that saw them gives them back, and the result is the same in any order. | `the_admin_puts_back_a_removal_a_leaving_and_a_joining`, `the_latest_change_wins_whichever_device_returns_first`, `conversations_newer_than_the_backup_stay_listed_and_come_back`, `changes_of_members_outlast_restores`, `a_leaving_that_is_answered_just_after_a_rewind_outlasts_a_second_restore` |
| A restore lets someone back into a group, and its admin is away. | A device that saw them go gives that back, and sends them nothing. One that did not see it can't know until then. | `a_plain_member_puts_back_the_admins_changes`, `a_member_who_saw_a_removal_sends_nothing_until_it_is_back_and_says_why`, `a_removal_from_a_group_outlasts_a_restore` |
| A change to a group is made while an earlier one is lost. | A departure counts. A joining is void if its author had lost the post, or if it crosses that person's departure with no restore to order the two. No device can tell it from one that was dated back. The members are told, and an admin can add that person again. | `a_joining_that_crosses_its_authors_leaving_is_shown_as_void_with_its_remedy`, `a_removal_by_a_past_admin_counts_and_is_shown_with_its_remedy`, `a_return_that_two_rollbacks_have_left_in_no_order_with_a_removal_is_shown_as_void` |
| A device is linked after a restore. | It has the same `seq`, read marks and blocks as the others. | `a_message_has_one_seq_on_every_device`, `blocks_read_marks_and_seq_agree_on_devices_from_before_and_after_a_restore` |
| A restore loses a removal, and its author is gone. | Another member gives it back. After three days, [some can't come back](../../docs/security.md#restores). | `a_lost_removal_whose_author_is_gone_comes_back_from_another_member` |
| A restore loses a removal, and the thief comes first. | The thief puts no one out, and the removal comes back. | `a_thief_with_one_device_does_not_take_the_account`, `a_new_removal_does_not_pass_for_a_lost_one`, `a_receipt_that_is_kept_for_later_puts_no_one_out` |
| A restore loses a whole account, and a stranger takes its name. | It returns by itself within three days, and is told the cause after that. Its contacts never write to the stranger. One that was made under 0.2.0 [may not return by itself](../../docs/backups.md#restoring). | `a_lost_account_returns_without_an_invitation_and_a_stranger_gets_none_of_its_mail`, `a_lost_account_that_comes_too_late_for_its_name_is_told_so` |
| No member holds the lost removal. | A contact or the removed device gives it back, or it is made again. No cache is deleted. | `a_lost_removal_that_no_member_holds_comes_back_from_a_contact`, `facts_that_a_contact_gave_back_get_their_secrets_from_a_member`, `a_device_whose_own_removal_was_lost_gives_it_back_and_votes`, `a_lost_removal_that_no_member_holds_is_made_again` |
| An account links, removes and replaces its shares between restores, while caches and nodes fail. | What a member has done comes back, and all read what the store has kept. | `an_accounts_links_removals_and_shares_outlast_restores_from_one_off_backups` |
| A restore loses a device's own joining. | It gets back in by itself, and a thief goes out again. | `a_device_linked_after_the_backup_gets_back_in_by_itself`, `a_lost_recovery_stands_although_the_thief_writes_first_after_the_restore` |

## Faults that other messengers have had

| Fault | Outcome | Tests |
|---|---|---|
| A device's folder is put back to an old copy. | It gets everything again, and its next message shows once. | `a_rewound_folder_regains_everything_and_sends_once`, `a_rewound_device_regains_everything_and_its_new_message_shows_once` |
| Many processes use one home, and its owner is killed. | Each send is saved once, and no lock is left behind. | `sends_at_once_are_each_saved_once_with_watch_running_dying_or_gone` |
| A device dies in the middle of a send. | If that was saved, it shows once, before the next. | `after_a_crash_at_any_step_the_first_send_shows_before_the_second_if_it_was_saved`, `a_send_killed_at_any_moment_shows_at_most_once_and_before_the_next` |
| A device dies while it catches up. | Its history has no gap and no repeat. | `a_device_killed_again_and_again_while_catching_up_holds_each_message_once`, `kills_during_catch_up_leave_each_message_in_history_once` |
| A disk fills, on a device or on nodes. | The error says so, nothing is thrown away, and nothing unsaved is called saved. | `a_disk_that_takes_no_more_is_named_and_nothing_is_lost`, `full_disks_on_a_majority_of_nodes_are_named_and_nothing_unsaved_is_called_saved` |
| An answer is lost, and the user then repeats the text. | There are two messages, not one or three. | `an_unconfirmed_send_that_was_saved_settles_as_saved_and_the_same_text_can_be_sent_again` |
| A message comes before the fact that it needs. | Other senders go ahead, and it follows by itself. | `a_message_that_comes_before_its_fact_shows_later_unprompted` |
| A message is garbled, or of a newer kind. | A placeholder stands for it, and its bytes are kept for a later version. | `unknown_and_garbled_content_shows_as_placeholders_between_texts`, `a_placeholder_becomes_readable_offline_once_its_version_is_understood`, `content_of_an_unknown_kind_is_a_placeholder_between_texts` |
| A connection dies silently during sleep. | The device reconnects, and says it is current only then. | `a_link_that_died_silently_is_replaced_within_20_s`, `a_device_that_slept_does_not_claim_to_be_current` |
| A send crosses someone's joining. | Everyone sees the same order, and no unreadable message. | `everyone_agrees_whether_a_message_came_before_a_join` |
| A recipient sleeps through a send and its sender's removal. | That message shows, and one signed after the removal does not. | `mail_from_before_a_removal_shows_and_mail_signed_after_it_does_not` |
| Messages come while an account has no device. | Recovery reads them. Too few shares read nothing. | `mail_that_came_while_no_device_existed_is_read_after_recovery`, `any_quorum_recovers_and_less_does_not` |
| A limit is reached just when a remedy is needed. | Removal and recovery still work. | `recovery_works_after_a_thousand_devices_and_with_all_twelve_lost`, `there_is_no_lifetime_cap_on_devices` |
| Shares are typed carelessly. | They find the same account, or the mistake is pointed out. | `layout_makes_no_difference`, `a_mistake_is_named`, `shares_recover_however_they_are_typed_and_mistakes_are_named` |
| A node's old disk comes back beside a replica that is behind. | The two don't count as a majority. | `an_old_disk_and_a_stale_one_make_no_majority`, `two_stale_replicas_are_no_majority` |
| All nodes return after two minutes away. | Devices come back spread out, memory stays bounded, and all agree within 30 s. | `a_reconnect_storm_is_spread_out_bounded_in_memory_and_over_within_30_s`, `after_two_minutes_of_refusals_devices_come_back_spread_out`, `connections_past_the_limits_are_turned_away` |
| Text holds control codes or markup. | It is shown as text, and JSON has it exactly. | `hostile_text_stays_text_and_json_is_exact`, and the browser test in `crates/ui/tests` |
| Edits, reactions and deletions come in any order. | The result is the same. | `any_order_and_repetition_gives_one_result`, `a_deletion_wins_in_any_order` |
| A bot stops reading for a while. | It goes on from where it stopped. | `a_bot_that_was_away_resumes_from_its_own_position`, `a_bot_resumes_from_its_own_position_and_its_retries_are_saved_once` |

## The independent check

[`check/`](../../check/README.md) was written by a model that had the promises and the user docs, and no
access to the code. Models that had read the code have since corrected parts of it. It drives devices through the command line under load and churn, records every
send and every line shown, and judges the record. CI runs it three times on three local nodes: through
node faults, through a backup and a restore, and through operators' mistakes, thieves and copied homes.

Its last run on separate machines was of earlier code, and [the journal](promise-checks.md) logs the later checks on one machine.
At `c134594`, all 40 judgements held in one run of 390 s on five virtual machines with 2 to 8 cores. Twelve people made 376 links, 210 removals and 125 recoveries
while a backup followed. Of their sends, 72,713 were saved, and devices agreed within 2.4 s of every heal but one. That took 6.8 s, because the backup had just been
killed and two account changes waited for it. The faults were a rolling restart;
power loss on one node, on a zone, and twice on all; a zone cut off, and one frozen; four nodes killed; a twin; hung, slow, old, wiped and full disks; a slow and
lossy link; a one-way partition; and a clock three days ahead. Judgements about restores and the like have nothing to judge in that run, and are covered by the runs in CI.

When 0.2.0 was built with the `no-fsync` feature, power loss on all five broke P1, and the check said so. It sees only what
the command line prints, so for P6 it shows that a removed device is given nothing, not that its keys
would fail. [The journal](independent-check.md) has the figures, and what it can't see.
