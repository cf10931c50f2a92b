# Tests that were replaced, and whether each is as strict

A fault test may be replaced only if it was wrong, and only by one as strict. A model that wrote none of the changes read every line that was removed from a test, a checker or the simulator between `38ab242` and `8f38cda`.
It also ran the old `crates/sim/tests/cluster/edges.rs`, unchanged, against the new code. The other verdicts are from reading.

## Made strict again

| Test | What was lost | What was done |
|---|---|---|
| `someone_whose_joining_a_rollback_has_lost_is_told_what_brings_it_back` | Its predecessor also checked that a leaving is refused, with the true reason. Nothing called for dropping that. | `someone_whose_joining_a_rollback_has_lost_is_not_falsely_told_that_it_has_left` checks it. |
| `a_repaired_text_is_marked_and_its_message_keeps_its_place_in_its_senders_order` | It asks for less, and the old test still fails. That one wanted the text before the sender's next message, which [no design can give](bug-new-repaired-text-out-of-order.md), so it was wrong. But the new one stops at the library's mark, and nothing checked what is printed. | `a_repaired_text_is_printed_as_an_event_and_not_as_a_second_message` checks the three lines of `watch`. |

## Looser, because the old test was wrong

| Test or rule | Verdict |
|---|---|
| The simulator's `skip` moves the nodes' running time and their agreed time. | It stands for time that passes, so every clock must move. With only some moved, each skip was an unplanned clock fault for 100 ms. No seed, limit or check changed. But what seeds 922121 and 922929 met is real where clocks are wrong at a restore, and stays [a known issue](bug-new-clocks-shorten-the-wait.md). |
| `the_first_look_at_an_idle_node_finds_its_hung_disk` | It waits for the status that it demanded at once. Nothing promises that no shard is between leaders at one instant. The values are the same, and every earlier status is now judged too. |
| `status_from`, the two health tests that wait for the last hand-over, and the first probe of `check local` | The same reason, with every assertion kept. They no longer notice a shard that lacks a leader for a while just after `cluster wait`, but do notice one that stays so. |
| `new_conversations_have_a_rate_and_old_ones_go_on` has one node. | The limits already said that nodes report use after the fact, so exactly six was never promised for a device that moves. Two tests in the simulator demand six on three nodes. |
| A link during a shard's outage, in `edges.rs`, `joining.rs` and `starting_over.rs` | The approval is now refused, and the old test stops there. Each expects a passing error, approves again, and keeps its assertions. That costs availability, and shows nothing false. |
| A barred send has the code `unavailable`, not `denied`. | An intended change, since a bar can end. The exit code and the reason are still checked, and the manual of 0.2.0 named neither code. |
| `a_leaving_can_be_repeated_but_a_removed_account_is_told_that_it_is_out` no longer repeats it from another device. | Allowing that had confirmed a leaving that was never written. The test was new, and the refusal is now demanded by `an_old_leaving_does_not_pass_for_one_that_follows_a_lost_joining`. |

## Looser, because a fix was undone

`a_removed_nodes_receipt_makes_no_account` was right, and is now expected to fail. Its fix [stranded real accounts](bug-new-lost-account-cannot-return.md), which is worse. The bug is as open as it was in 0.2.0.

## As strict, or stricter

| Test or rule | Verdict |
|---|---|
| The two tests of a departed admin's guest | The old ones now stop at their premise, since the leaving is given back and the early send is saved. The new one has both orders, with the member asleep or unable to give it back, and also demands a refusal that names the guest. |
| `after_the_admins_leaving_is_lost`, `dana_is_lost`, `a_restore_that_knows_of_no_earlier_one_is_not_stopped_by_their_nodes` | Each only sets up again a premise that a fix had removed. No assertion changed. |
| `a_late_lost_removal_with_no_receipt_comes_back_once_the_policy_is_as_it_was` | It moved to after the three days, because within them the removal now comes back at once, which another test demands. |
| `a_rebuilt_device_reads_what_it_can_while_a_shard_is_out_of_reach_and_keeps_order` | It had expected a new message to be hidden, which was the bug. |
| `a_removed_devices_later_version_stops_an_account_no_longer_than_the_store_lies` | Stricter: the exact refusal, nothing written, and no spare try afterwards. |
| `a_change_that_is_overtaken_and_then_killed_leaves_the_later_stance` | Stricter, since no sync comes before the verdict. Its model has the turns built in, so `a_stance_that_arrives_late_gives_way_to_that_of_a_later_turn` is what checks the real nodes. |
| `a_backup_that_was_started_again_takes_no_lagging_replica_for_a_fork`, and the archive's tests | The callback that they used is gone with the guess that it fed. The first is handed the node's verdict, so the simulator's `forks.rs` is what checks that verdict, both ways. |
| `a_removed_node_can_make_no_invitation` | It builds the only code that such a key can still make, and now checks the reason too. |
| `a_blocked_account_cannot_bring_one_back_into_a_group_that_another_has_answered`, `a_block_that_cannot_be_verified_yet_is_waited_for`, `a_leaving_must_name_the_current_generation`, `no_one_seals_to_an_accomplice_that_a_removed_admin_added` | The old assertions, and more. |
| `a_home_entrusts_one_share_at_a_time` | It tested a lock that is gone. Its successor demands the same between two devices, though in turn and not at once. |
| The bad block, the silent sockets, the salvage, and the choice of ports | Only the setting up changed. |
| The simulator's audit, ledger and backup | They follow the new kinds of entry and request. A leaving that is given back ends a membership, as any other does. |

## Tests that were expected to fail, and are gone

Of 24, 13 are now plain tests with their old assertion, or more. The old tests of a joining, a removed device's send and clocks that jump were run unchanged, and no longer fail.
Six are in the tables above: the repaired text, the link, the two guests, the lagging replica and the removed node's invitation. Five were fixed only in part, and each has a narrower test that is expected to fail:

- `known_issue_a_member_that_heard_of_an_unfinished_removal_before_its_devices_change_can_send`
- `limit_a_store_that_lies_cannot_date_a_past_members_message_back_for_a_later_reader`
- `known_issue_a_group_carries_on_although_only_a_later_member_saw_its_admin_add_someone_and_leave`
- `known_issue_a_restore_from_an_old_folder_and_another_old_backup_counts_the_restore_before_it`
- `known_issue_history_stays_history_although_a_rollback_has_lost_a_link_and_300_messages`

## Later changes

Other models read these, and did not run them.

| Test | Verdict |
|---|---|
| `after_a_long_chain` waits 1 s. | The old one was wrong, and this is as strict. |
| `lose_end` | As strict. |
| `a_leaving_can_be_repeated_but_a_removed_account_is_told_that_it_is_out` | The dropped case was wrong. A check that the second device is refused was missing, and has been added. |
| `a_removed_nodes_receipt_makes_no_account` became a known issue. | **Weaker, and the old one was right.** Its fix was undone, because it stranded lost accounts. |
| `what_a_thief_used_up_stops_neither_its_removal_nor_the_owner` has the nodes report first. | **Weaker.** The old test is back, since [its bug is fixed](bug-new-limit-passed-behind-a-slow-shard.md). |
| `an_operator_lists_limits_and_suspends_accounts`, and the test of `dev`'s counters | Stricter. |

## Changes after `53d1cd1`

Independent model testers read these, and did not run them. Those not listed only lost their `should_panic`, or gained cases.

| Test or rule | Verdict |
|---|---|
| Five tests in `cut_link.rs` were written over. | **Lost by mistake.** They are back, and one [found a bug](bug-new-one-cut-link.md#attempts-to-break-it). |
| `unfinished_removal` gained a pause. | **Less strict.** The pause was taken out again. |
| `what_a_thief_used_up_stops_neither_its_removal_nor_the_owner`, and the simulator's tests of limits | Stricter. The first has its old form again, and the others cover the rate and demand the named refusal. |
| `a_device_that_was_put_out_has_its_vote_after_a_restore_only_if_its_three_days_were_not_over` | **Less strict in one case,** since [the rule changed](bug-new-clocks-shorten-the-wait.md): days that pass after the backup no longer end the vote. |
| `a_late_lost_removal_whose_author_is_out_comes_back_where_removals_take_two` | It asks for less than the expected failure that it replaces: a bar at once, and the removal only after a second device or the wait. |
| `a_send_that_was_shown_is_not_refused_after_a_restore` | As an expected failure it asked for `saved`. It now asks for `unconfirmed`, and is as strict about refusals. |
| The mode `thieves` counts the owner's devices again after a contact writes. | **Looser in one case,** on purpose: a contact may give back the thief's one removal. |
| `known_issue_a_member_that_rotates_without_pause_holds_back_no_message` | As strict. It showed its bug on 5 seeds of 30, and now does on all. |
| The tests of a long note, of a link on a slow line and of a lost link | As strict or stricter. |
| The mode `restores` checks groups whose creator has left. | Stricter than before, but such a group that lost a joining gets only a weak check. That exemption is wider than the known issues. |

## Three changes to the simulator's checks

A model that did not write these changes read them, with traces of the two seeds behind them. It did not run the old checks.

| Change | Verdict |
|---|---|
| `24c6201`: a recovery may land while the shares are being replaced. | Accepted. The old check was wrong, since an unconfirmed recovery may land and a removed device must be refused (seed 104157). The new one is as strict on every other path. In such a story it does not check the refusal's reason or that a recovery was outstanding, does not try the replacement again, and still counts the shares as replaced. |
| `fc717bb`: a fact may be stored while devices are compared with the store. | Accepted. The old check was wrong, since it compared devices that had four facts with a reading of three (seed 106255). The new one compares once more, on the same conditions, and only if the store's facts have changed. It would miss another fault that heals in that moment, and does not check that the newest facts contain the earlier ones. |
| `d7b4bc9`: the mode `restores` checks the lists of groups whose admin has changed. | Accepted as an addition: the old check was weak, and nothing was relaxed. **But it was blind to its own bug's kind.** It excuses a seat whose joining was lost in both directions, and anyone who ever went for being missing. It runs only at the end, loses no account, and does not ask who is the admin. [A further check](bug-new-successor-undoes-a-removal.md#the-simulators-check) now sees a successor who seats someone who had gone. The other gaps remain. |

An independent model tester also read the later condition in the mode `restores` (`087d906`). It is at least as strict as before, though it never asks that a true member stays.
The replica simulator's checker gained `give_up`, which lets a returning node replay commands that an operator gave up. An author who did not write it read it. Only the new tests of `trust-disk` call it, so no earlier test is weaker.

## Accounts in 0.4.0

| Test | Change, and why |
|---|---|
| `known_issue_a_device_whose_approval_was_lost_waits_for_it` | It asked the library to tell a lost approval from none, which look alike. What matters is that `watch` goes on, and `a_watch_says_once_that_its_device_is_not_approved_and_waits_until_it_is_declined` asks that. |

## When every change began to wait for the backup

That wait is one more call, which moved the simulator's dice. No assertion was changed.

| Test | What was wrong with its staging | Now |
|---|---|---|
| `a_gateway_that_has_not_heard_of_a_bar_saves_no_send_and_pushes_nothing`, `a_sign_in_at_a_stale_replica_lets_a_barred_device_read_nothing` | The thief's node was out of reach for 15 s while the owner was placed. If the thief pinged then, it left that node, and the scene could not begin. | The owner is placed first, and is offline while the thief is. |
| `a_return_asks_only_the_shards_that_have_news` | A shard whose last news is a registration is asked until it has another entry. With 100 groups that depended on the dice. | 400 groups |
| `a_change_to_a_group_is_not_confirmed_by_a_cluster_that_was_restored_meanwhile` | It made the group after the follower had stopped, which now uses the 8 s up. | The follower stops after that. The backup that is restored still lacks the group. |

## Eras, founding and disks

| Test | Change, and why |
|---|---|
| `known_issue_no_history_returns_although_the_clocks_went_back_between_two_words`, `known_issue_no_old_map_returns_although_the_clocks_went_back_between_two_words` | Merged with their ordinary twins, since a word no longer takes a node's clock. `no_era_is_given_out_again_although_disks_and_clocks_go_back` sets the operator's clock back. |
| `a_first_token_that_was_kept_founds_only_on_the_operators_word`, `a_token_that_is_made_again_leaves_the_first_in_the_folder_until_the_founders_have_met` | Deleted with a token's age and `first-token`. `a_first_token_that_is_used_twice_founds_once` asks more. |
| `a_founder_on_a_new_machine_never_keeps_a_cluster_of_its_own` | The second founding now takes an old copy of the operator's folder. |
| `a_removal_after_its_accounts_shard_went_back_holds_on_other_shards` | It skips the era's three days before the removal. |
| `a_bar_that_its_accounts_shard_has_lost_is_lifted_on_other_shards` | The device that asked is off at first, since it now asks again. The test also checks that it does. |
| The tests of invitations whose claims were lost | The refusal now names the era. |
| The simulator's check for gaps in a log | It allows the step to an era that `trust-disk` began, as it did for a restore. |
| `a_lost_account_of_version_0_2_0_returns_after_a_node_is_removed`, `a_lost_account_of_version_0_2_0_returns_long_after_a_restore` | **The promise has changed:** such an account needs a new invitation. Their replacement checks that it is told so, and returns. `a_lost_account_takes_its_invitation_again_as_it_returns` drops its code of 0.2.0, and removes a node. |
| `a_slot_comes_out_whole_or_with_only_its_history_or_empty` | It has a fourth outcome, a gap, in which every key must read right or fail. |

## The page in 0.4.0

| Test | Change, and why |
|---|---|
| Three tests of opening a backlog, in `chat.test.js` | They asked that nothing be marked as read, since only a chat's end could be. Now what is in sight counts, so they ask that exactly that be marked. |
| "a draft keeps what it replies to…" | It cancelled the quote of a deleted message by hand. It now asks that the quote be gone. |
| "an edit leaves only once the one before it has ended…" | Edits now wait in the device's queue, whose order `outage.test.js` checks. The test goes on for reactions, which still take the old path. |

## When forks began to stop shards

| Test | Change, and why it is as strict |
|---|---|
| `a_shard_whose_log_has_forked_is_copied_again_and_the_last_cut_is_kept`, `a_leader_that_is_behind_the_cut_shows_a_fork_although_its_copy_was_given_up` | Each now first demands that the shard is stopped, and then gives the operator's word. The old assertions follow unchanged. |
| `a_jump_of_the_steady_clock_dates_nothing_although_no_peer_is_heard` | It was expected to fail, and allowed a right date. It now allows none until a peer is heard. |
| The three `a_backup_reports_a_fork_in_a_trimmed_log_*` | They too demand the stop first. One relied on a seed in which the follower fetched the message before it was trimmed. It now waits for that cut, runs twelve seeds, and demands that some stage that case. |
| `status_tells_the_truth`, in the check | Exit 0 beside a stopped or forked backup now breaks it too. |

## When settings got versions, and blocks a second source

| Test | Change | Why it is as strict |
|---|---|---|
| `a_read_mark_stops_short_of_a_message_that_waits` | It is replaced by `a_read_mark_leaves_out_only_the_messages_that_wait_and_an_old_answer_still_marks`. | The held message must still be unread, and later ones must now be read. |
| `known_issue_a_send_from_the_command_line_leaves_an_unseen_message_unread` | It is replaced by `a_send_from_the_command_line_marks_only_what_its_home_has_printed`. | It has the same story, on two devices, and two more. |
| The tests in `stances/tests/rollback.rs` | The model dates its messages, and writes settings in their new form. | No assertion changed. |
| The three tests of settings in `index/tests.rs` | They fold with the settings' own cursor. | They assert the same, and the flood now claims the highest version. |
| `watch_is_not_ready_while_a_message_waits_for_the_blocks_and_another_chat_is_held` | The account's shard is away too. | Otherwise the message no longer waits. No assertion changed. |
| `a_new_device_can_ask_for_the_history_of_a_muted_conversation` | Its new device has the app's `keeps_stances`. | No assertion changed. Without that setting, a recovery now ends the lost device's block, on purpose. |
| `known_issue_sigstop_on_the_owner_holds_up_the_other_commands` | It is deleted. | It asked for two writers of one home. `a_suspended_owner_costs_a_timeout_not_a_hang` has its story, and now demands the process's id. |

## Versions

| Test | Change, and why |
|---|---|
| `a_message_that_does_not_parse_takes_no_other_with_it` | `unknown_messages_and_fields_are_skipped_and_a_malformed_field_is_an_error` has the same case in CBOR, and two more. |
| `a_peer_of_the_earlier_version_is_named_with_a_request_to_upgrade` | Deleted with the code for old frames, since TLS refuses such a peer first. `a_malformed_item_is_reported_and_none_of_its_frame_counts` checks that an unreadable peer is named. |

## Ballots

[Ballots](../decisions/ballots.md) replaced the calls `Propose`, `Decline` and `Vote`. Tests that held, dropped, copied or made one now do the same to the `Cast` with that act, and assert what they did. So do the store's tests of proposals.
The thief of the mode `thieves` has two more moves. These tests changed in other ways.

| Test | Why | Now |
|---|---|---|
| `an_answer_is_repeated_only_once_what_it_answered_is_back` | It required the thief to be free while the phone was away, which was the bug. | `an_answer_comes_back_as_an_answer_with_the_bar_that_it_answered` requires it to be barred then, and its vote to bar no one. The rest is the same. |
| `a_device_cannot_leave_before_it_has_asked_again` | The refusal had to say that the removal was lost. It is back by then. | It must say that the removal is pending. |
| `known_issue_a_removed_device_repeats_a_vote_that_a_restore_has_lost` | No other device had seen the vote, and a device that is out connects only for a command. | `a_removed_devices_vote_comes_back_from_that_device_or_from_another` has it sync, or has another device see the vote. It asks for no work in the background. |
| `known_issue_a_device_removes_a_thief_who_adds_facts_faster_than_its_line_brings_them` | It took the thief's first refused fact for its removal. A bar now comes first. | The thief must be shut out in the first turn, and still be removed within the 20. |
| `a_lost_answer_is_not_cast_under_another_devices_bar` | One seed tried one order of return. | Eight seeds, with that one |

## A removed device's send under a key

`a_removed_device_that_cannot_search_its_chain_for_a_key_says_that_it_will_never_know` had a chain of one entry, which such a device can now search. It has 257, and the same assertions.

## When groups became facts

Tests that are not listed only lost their `should_panic`, or had a filter widened from `Append` to `ChangeGroup` too.

| Test | Change, and why |
|---|---|
| The mode `restores` | Its exemption for groups that lost a joining is gone, and so is the check on successors that made up for it. The new check demands exact members of every group, but allows a joining to be void if facts have forked and all members are shown it. It also asks for one list of admins, one log, no fact left lost, and no key sealed to someone whose departure its author held. Its stories gained admins, titles and changes that cross lost ones, and `rollbacks` gained all that too. Its test plays 150 seeds, since 50 no longer reached one rare mark. |
| Seeds 7203683, 317715, 318102 and 203005 of `restores` | They now play other stories. `a_removal_of_the_rightful_admin_outlasts_a_restore_that_gives_it_the_post_again` scripts that of the first three, and `a_successor_does_not_undo_a_removal_although_the_admins_leaving_overtakes_a_record` that of the last. |
| `succession.rs`, the plots of `first_sight.rs`, and three tests of `collusion.rs` | They forge the old kinds of entry, so they now run on a group in the old format, with the same assertions. `forged_facts.rs` tells the same lies with facts. **One is weaker with facts:** a removed device's forged leaving makes the next member the admin, since [a departure always counts](../decisions/groups-on-the-device.md#what-is-weaker). |
| `a_member_who_saw_a_removal_sends_nothing_until_it_is_back_and_says_why`, the three tests of a departed admin's guest or return, `someone_who_has_left_is_shown_as_out_of_a_group_that_is_founded_anew_without_them` | A member now mends the group at once, so the store is made to refuse that. Where the past admin has removed the sender, the refusal no longer names the guest: that removal counts, and the sender is out. |
| `a_removal_from_a_group_outlasts_a_restore`, `conversations_newer_than_the_backup_stay_listed_and_come_back`, three tests of someone whose joining was lost, `an_admin_who_can_write_no_key_does_not_leave_a_lost_joining_behind`, the lost removal whose author has left | Each demanded a refusal until the admin was back. Each now demands success without the admin, and the right members afterwards. `a_refusal_does_not_promise_that_a_new_admin_can_end_it` is deleted with its refusal. |
| The two tests of an old leaving that is given back, `an_admins_removed_device_cannot_make_a_member_forget_who_went`, `a_leaving_that_is_dated_back_earns_no_return_at_the_next_restore`, the two of an accomplice in `removal.rs` | They forged stamps and records, and now forge facts. The third asks that nothing is sealed or readable, in place of a refusal's words. |
| Three expected failures about a joining that is undone, and `a_device_that_cannot_trust_the_admin_who_added_it_says_so` | They asked for [what no design can give](bug-60-departed-admin-returns.md#what-is-left). Their successors demand that the joining is shown as void, and that the remedy works. |
| `a_removal_that_ends_in_an_error_keeps_no_one_out`, `a_relapse_brings_no_second_first_sight`, `an_admin_who_left_and_returned_loses_the_post_although_it_writes_a_key_first` | Only the staging changed. |
| `members_read_from_their_joining_to_their_leaving`, and the fixture of 0.3.0 | A creator's log now has the first members. A returning member's old log no longer guesses who added the others. |

## The envelope, and the invitations of 0.2.0

| Test | Change, and why |
|---|---|
| `invitations_of_version_0_2_0_work_until_a_node_is_removed` | **The promise has changed:** they have ended. The new test asks for a refusal both before and after the removal. |
| `an_invitation_of_version_0_2_0_whose_claim_was_lost_makes_no_second_account` | Deleted, since such a code now makes no first account. |
| `an_invitation_that_was_used_under_0_2_0_stays_used_although_its_claim_was_lost` | It has the same faults and checks with signed codes, as `an_invitation_that_no_account_records_stays_used_although_its_claim_was_lost`. |
| `a_removed_node_can_make_no_invitation` | The refusal has other words. |
| `known_issue_no_command_in_the_file_that_0_2_0_was_writing_is_taken_for_a_write` | It is now a `limit_`, and also checks that the two runs leave the same bytes. |

## Votes on slow nodes

| Test | Change, and why |
|---|---|
| `a_node_that_is_slow_now_goes_before_one_that_recovers` | Votes have a new type. The recovering node's also says that it is demoted, or it would be no rival. |
| `a_node_joins_a_verdict_and_holds_it_until_long_after_the_last_late_window` | The joined vote now says that its voter has seen nothing itself. The times are the same. |

Another model read both changes, and found them as strict. The expected verdict and times are the same, and the joined vote is still compared whole.

## Three pinned seeds

Each test played one seed and demanded a rare mark. New calls moved the dice, so the stories still passed, but no longer reached their marks. `late_facts.rs` now scripts each story, and every one of eight seeds must play it.

| Seed | What its script demands |
|---|---|
| `thieves` 921136 | The thief's victim is a member until the contact writes, and out afterwards. The owner's two other devices stay, agree and chat. The thief reads and sends nothing. |
| `devices` 104157 | All agree without the unconfirmed recovery, which lands during a replacement of the shares. That is refused, the device reports once that the shares removed it, and the old shares recover the history. |
| `aftermath` 106255 | A contact gives back a lost rotation that crosses a new one. The members merge the two in one epoch, agree with the store, and show the contact's message. |

The old tests also ran three branches in which the stories' own checks forgive these races. Only sweeps reach those now. A branch that stopped forgiving would fail a sweep, and hide nothing.
Another model read the three scripts, and found each at least as strict as the test that it replaced.

## Stale entries, long chains and stuck homes

| Test | What took its place |
|---|---|
| `known_issue_a_replacement_under_a_suspension_renews_the_keys` | `shares_that_are_replaced_under_a_suspension_open_nothing_later_in_the_log` has the same story. It is less strict: the thief copies the log, where before it copied every offer. What a node sees in passing is now a stated limit. |
| `a_removed_device_that_cannot_search_its_chain_for_a_key_says_that_it_will_never_know` | It demanded the bug. `a_removed_device_with_a_long_chain_settles_its_send_once` demands the refusal. |
| `a_home_that_cannot_give_its_account_back_says_so` | It demanded the bug. The test of the return now also has mail read after a recovery. |
| `known_issue_a_late_lost_removal_comes_back_although_all_that_it_still_does_is_void_a_policy` | It is renamed, since the removal is given up. It keeps its check, and adds a restart, a send and agreement. |
| `known_issue_a_link_with_no_time_shows_what_was_written_between_a_deep_rollback_and_a_restore` | It is unchanged, as a `limit_`. |
| `a_name_whose_sign_up_never_finished_is_free_and_that_sign_up_never_will` | Its sign-up now stops halfway because one seal is missing, since one with none is taken. Its checks are the same. |
| The store's tests | Their entries now pass through the leader's redaction, and must get the same answers. |

## A follower's `ready`

`a_follower_that_starts_while_a_shard_has_no_leader_is_ready_only_once_it_has_one` plays one more round. It now also demands that the first whole cut brings no `ready`, since the nodes have yet to hear of that cut.
Another model read it, and found it as strict: it still names the one round that brings `ready`, and forbids it in one more.

## A plain member's send after a restore

`check/drive/restore.py` demanded that a member who saw a lost removal is refused. That member now gives the removal back itself, so the check demands that its send is saved, and reaches every device of the true members and no other.
Another model read this change, without running it, and found it as strict. The refusal served to keep the message from those who had gone, and their histories are now checked directly. The check no longer shows what happens if a removal can't be given back.

## A model review of the changes since 0.3.0

A model that wrote none of these changes compared the 1,779 Rust tests of `ed98e36` with those of `f558a38`, by name and function by function. It also read the changes to the simulator's checks, the browser tests, `check/` and CI.
No test has been newly ignored. Whatever the two tables below don't name is as strict as before, or stricter. That verdict is from reading, and the repairs were run.

### Made strict again

| Test or check | What was lost | What was done |
|---|---|---|
| `a_removed_device_repeats_a_vote_that_a_restore_has_lost` | Its successor had the user sync. The old test was right. | It is back, with no other device as a witness, and failed. A device that is out now stays connected while it has an open vote. |
| The check of members in `restores` and `rollbacks` | Any fork in a group excused any void joining. | A void joining needs a cause: a departure that crosses it, or a crossing that touches its author. |
| "Devices are still giving facts back", in `restores` | It was dropped with no record, when past members began to offer their facts for ever. Put back as it was, it failed 20 of 149 stories. | It is back for members. It stays **less strict** for past members. The store may leave a fact out and does not tell them, so they offer it at each sync, and at least every ten minutes. |
| `a_device_cannot_leave_before_it_has_asked_again` | It held back a call that is no longer made, so the store always objected. | It holds the ballot back, and demands that no leaving is submitted meanwhile. |
| `a_removal_after_its_accounts_shard_went_back_holds_on_other_shards` | It skipped three days, so no removal closely followed the loss. | It also has two devices make the removal at once. |
| `a_store_that_claims_a_restore_cannot_put_a_stranger_in_a_group` | It did not see a key that leaves in `ChangeGroup`. | It does. |
| The page's test of the order of edits | It became a test of reactions, and no other queued two edits. | A browser test queues three in an outage. |
| `a_node_whose_clock_jumps_while_it_is_cut_off_dates_no_message` | It was new, and was deleted with no record. | It is back, and passes. |
| `known_issue_a_replacement_under_a_suspension_renews_the_keys` | Its successor looks only at the log. The offer comes a minute after the change, so no limit covers it. | It is back beside its successor, and still fails. |

`a_bar_that_its_accounts_shard_has_lost_is_lifted_on_other_shards` had begun to fail, since the barred device now gives the vote back itself. That device is now off during the vote. No assertion changed.
The stories also gathered each group's titles and never compared them. They now do, which [found a bug](../decisions/groups-on-the-device.md#wrong-guesses).

### Less strict, and left so

| Test | Verdict |
|---|---|
| A removed device's forged leaving | The loss was recorded, but no test showed it. `limit_a_removed_device_cannot_pass_the_post_on_by_signing_a_leaving` does. |
| The lost accounts and the invitations of 0.2.0 | The old tests were right for their promise. Any node's key could forge the same request, so the promise changed, and the upgrade steps say so. |
| The tests of groups after a restore | They now cover only facts. Lost changes in the old format came back under 0.3.0 and no longer do, which is a known issue. |
| `a_new_device_can_ask_for_the_history_of_a_muted_conversation` | With the library's defaults, a recovery now ends the lost devices' blocks, with a warning. The changelog says so. |
| `a_paste_that_stalls_is_discarded_to_its_end` | As an expected failure, its paste had no brackets. A stalled paste without them looks like typing, so the fix covers only terminals that bracket. This was not recorded. |
| `known_issue_sigstop_on_the_owner_holds_up_the_other_commands` | The wait remains, and the error names its cause and cure. |
| `a_return_asks_only_the_shards_that_have_news` | Its workload grew to avoid a real cost: a shard whose last news is a registration is asked at every return. No answer is wrong. |
| `an_endless_token_is_refused_by_its_length` | The product's limit rose from 1 MiB to 64 MiB. This was not recorded. |
| Seeds 311204 of `slow` and 312439 of `cluster` | They demand no mark, so they may play other stories by now. [Each cause has a test of its own](bug-new-four-seeds-that-fail.md). |

Five tests that had become `limit_*` are known issues again, since [their arguments were too wide](../decisions/what-no-design-closes.md).

## An edit that is passed on

`an_edit_that_is_passed_on_is_news_once_and_not_on_a_later_device` demanded a line that [broke the promise of order](../decisions/missed-edits.md). No release had it. Its successor demands that the
edit is in both devices' history and in neither's inbox. A second model has read both. The successor is as strict: it keeps the story, compares both inboxes whole, and adds that the laptop holds the edit, which the first never checked.

## Sends in flight at a restore, and lost facts

A second model has read these changes. Those with a key are as strict, and the new test covers the send without one. `aftermath` moves half as many messages, and gains the other ending. The contact's test keeps its refusal.
The repeated replacement is less strict by one retry, which needs both an unconfirmed answer and a new era, and is what the manual tells a user to do.

| Test | Change |
|---|---|
| `a_message_that_is_saved_again_after_a_restore_has_its_new_seq_on_every_device`, `a_message_that_was_saved_again_moves_back_when_a_backup_with_its_first_save_is_restored`, and both `a_message_that_was_sealed_before_a_restore_*` | They needed a plain send to be saved again, which [broke C6](bug-38-two-seqs.md#a-send-in-flight-at-a-restore). That send now has a key. No assertion changed. |
| `limit_a_message_in_flight_at_a_restore_keeps_the_seq_under_which_it_was_shown` | With a key it is still an expected failure, under a new name. Without one it is now a test of the fix. |
| `known_issue_a_send_that_is_in_doubt_at_a_restore_ends_as_saved_or_refused` | It is unchanged, and is now a `limit_*` test, by the same argument. |
| The mode `aftermath` | Half of its sends have keys, so that messages are still saved again and moved. |
| `a_contact_that_holds_a_lost_link_and_its_removal_writes_again_once_their_author_is_removed` | It demanded a refusal that is now mended. It spoils the contact's batch to keep that refusal, and no assertion changed. |
| The stories' replacement of the shares | It may be repeated once if it was unconfirmed and an era began meanwhile. The repeat must succeed, and the later checks use the new shares as before. |

## A lost signer

`no_device_is_given_a_leaving_whose_lost_signer_it_would_wait_for` would pass without reaching its guard, now that [credentials](../decisions/what-proves-a-signer.md) come with the leaving. Its successor,
`no_device_is_given_a_fact_whose_lost_signer_it_would_wait_for`, makes the same demand with the credentials left out, and with another account's. A second model found it as strict: it fails if the gateway takes a fact without credentials, and also if it takes any credentials unchecked.

## Markers of a stale key

The store now [writes a marker](bug-47-replaced-shares-read-on.md#telling-the-contacts) when a key becomes stale, and lost changes of old groups are made again. A second model has read these five changes, and found each as strict as before. The last two demand more.

Another reading agrees that each is as strict. The first still demands that something stale was offered, and the model now matches markers with the history too.

| Test | Change |
|---|---|
| `no_text_under_a_removed_devices_key_is_logged` | The marker is kept from the sender, who would otherwise offer nothing under the old key. The assertions are the same. |
| `nothing_is_saved_past_a_told_removal_and_history_matches_the_pushes` | The model counts markers among the pushes. |
| `a_device_that_rotates_replaces_its_conversations_keys_before_anyone_needs_them` | Its message is one place later. |
| `a_title_that_a_newer_group_shares_sends_nothing_while_that_ones_shard_is_down` | It takes the first seed that puts the newer group on a node of its own, where it had asserted that of one seed. |
| `whoever_saw_an_old_departure_that_a_restore_has_lost_sends_nothing_until_it_is_made_again` | The admin's user no longer repeats the removal. |

## Two stories that depended on the dice

A change to the messages about clocks shifted the simulator's dice. Each of these then failed while it was being staged. Their assertions and seeds are unchanged. A second model read both, and found them as strict: the first still demands that the rotations met, and the second still cuts the gateway off from the same replicas.
It also tried what the second now avoids, a sender whose own node is cut off from most replicas of a shard. Sends moved to another node within 1.3 s, but [a removal failed](promise-checks.md#a-second-model-tests-the-nodes-and-accounts).

| Test | What changed |
|---|---|
| `members_that_settle_at_once_stop_after_one_round` | It held the rotations back only once the leaving had ended, so one could slip through first. It now holds them from the start. |
| `a_removed_device_gets_no_entries_at_a_node_that_is_cut_off_from_its_account` | Its sender could prefer a node that the story cuts off, where a send is refused. It now cuts off nodes that the sender does not prefer. |

## A limit that was none

`limit_a_key_is_lent_by_a_replica_that_has_flushed_past_the_command` expected a shard to stop. [That is now fixed](bug-18-flipped-bits.md#a-fellow-that-has-flushed-past-the-command), and `an_unchanged_key_is_lent_by_a_replica_that_has_flushed_past_the_command_and_restarted` demands that it heals. Three `known_issue_*` tests show what is left.

A second model found it stricter: it demands healing where a stop was expected, restarts the lender too, and a new test forbids the loan of a key that has changed. It also read `rewrites.rs`, and found no way to a wrong loan.
Nothing is lent during a flush, a missing note breaks the chain, and the notes go with their slot.

## An altered key record in the lab

`an_altered_entry_is_caught` expected `[Unsent]` of an altered key record, and now expects `[Unreadable, Unsent]`. A light device now demands the key of each message's generation, so the messages after that record count too.
A second model found it stricter, since the list is still exact and the earlier violation is still in it.

## Tests that changed when returning devices began to take turns

[The design](../decisions/returns-take-turns.md) gives the reasons.

| Test | What changed |
|---|---|
| `a_queue_that_stands_takes_no_more_and_is_emptied_in_the_end`, `few_large_pages_are_open_at_once_and_many_small_ones` | A standing queue no longer refuses newcomers. The first is now `a_queue_takes_all_that_it_has_room_for_and_is_emptied_in_the_end`. The bounds on size, age and open pages are as they were. |
| `a_crowd_leaves_half_the_window_to_messages_and_a_flood_starves_no_class` | The steps of `Moved` no longer queue by class. It checks that they take none of the window, and that reads keep their share. |
| `catching_up_slows_to_a_trickle_only_while_an_overload_lasts` | The door no longer refuses `Moved`. `there_are_as_many_turns_as_end_promptly_and_never_none` and `a_crowd_waits_in_line_and_each_asks_once` test what replaced that. |
| `a_founding_that_is_answered_just_after_a_rewind_outlasts_a_restore` | It forged the first head of the first answer, which by the dice could have none. It now forges the first head that is listed. |
| The three stories in `cluster/peak.rs` | As known issues they looked from 24 s after the fault, for twice the calm p99. They now look from 30 s, allow a second more, and have 6% less CPU. With the mended model of the CPU, the lost zone failed before the change in three seeds of four, and the other two stories passed. |

A second model read these changes, and ran the repairs.

| Test | Verdict |
|---|---|
| The standing queue | Its refusal is gone by design. But nothing checked the limit that took its place for sign-ins, and the test now does. |
| The large pages | The counts were kept, but it no longer asked for a further page. It does again, and demands that the page is taken and waits. |
| The crowd, and the trickle | As strict for what remains. Their successors demand exact numbers of places, and no refusal. |
| The founding | As strict. It still demands the warning that only the forged head can cause. |
| The peak | **Weaker.** Three limits were loosened, the calm one from 1 to 2 s, and none was wrong. Less CPU is another story, and no substitute. Each test now plays both: the first CPU with the first limits, and then the new. |

## Lulls in an account's changes

A second model read these changes. **The first two ask less than the known issues did,** since a sender whose entries each take over 500 ms is no longer played. They match the limit that the manual states, and add that the reader shows all three texts.
The other four are as strict: only `RateLimited` is repeated, each note must still be taken, and the journal must still reach its full width.

| Test | Change |
|---|---|
| Both `known_issue_a_member_that_*_without_pause_holds_back_no_message` | They held the sender's entry until the member's next change had ended, however long that took, which [no design passes](bug-54-member-outruns-the-group.md#lulls). Their successors hold each entry for up to 500 ms, make three sends, and fail without the fix. |
| The three tests that use `write_long_notes`, and `a_thief_that_has_widened_the_journal_is_still_out_after_a_restore` | The thief repeats a call that is told to slow down, and so writes as much as before. No assertion changed. |

## Notifications on a phone

A second model read these changes. The first is as strict: it demands the same texts and the closing, and now also a call of the worker's `showNotification`.
The second drops no assertion, but no test now opens a link while the worker is still being installed, and the cause of that failure is only a guess.

| Test | Change |
|---|---|
| "notifications go through the service worker" | It polled the list, which [made Chromium drop notifications](model-review-phones.md#what-was-wrong). It now waits until one is put up, and then checks the same text. |
| Those that use `invited` in `phone.test.js` | Once in 12 runs, the page never got its service worker, probably because the link reloaded it just then. They now wait for the worker before they open the link. |

## Long lines of devices, and closings

| Test | Change |
|---|---|
| `known_issue_*_line_of_65_devices` | Its story now must hold for 256 devices, and is a known issue at 257. |
| `known_issue_*_loses_her_last_change_for_good` | Its story now must hold for 1 and 31 unseen changes, and is a known issue at 32. |

A second model review found both stricter. The stories, seeds and assertions are the same, and each limit is tested from both sides.

## A salvage keeps more

`a_slot_comes_out_whole_or_with_a_gap_or_with_only_its_history_or_empty` demanded that some bad block costs a replica its checkpoint, which [none now does](bug-18-flipped-bits.md#a-damaged-checkpoint-or-index).
`a_bad_block_costs_only_the_keys_near_it_or_a_history_and_never_a_checkpoint` replaces it, with 90 places for 9. `a_slot_that_has_lost_both_checkpoints_is_no_replica_any_more` has the old outcome.

## After the bounds on clocks

| Test | Change |
|---|---|
| `assert_dated_right_after` | A date may be 10 ms out, where 50 were allowed. |
| `calls_wait_for_a_moment_after_a_step_and_not_after_a_slip` | It demanded the bug. Its successor demands the same wait after a step, and after a slip too. |
| `only_a_majority_overrules_a_clock` | A clock 1 s ahead of both peers is now corrected by their readings. It used to be by a message that this test did not send. |

A second model review found all three as strict or stricter. The wait of 500 ms is the old constant's value, and now begins at a slip of 3 ms, where it began at 101. The cases in which a minority must overrule nothing are unchanged.

## Backlogs that need no reading thread

Four tests in the simulator's `turns.rs` form a line by slowing a node's reading threads, which [a backlog in memory no longer uses](../decisions/cheap-returns.md). Their node now flushes twice a second and keeps no history. No assertion has changed.

## After a node got cores

Cores change the order of a node's frames, and so every later draw of a seed. Four stories had passed by their draws. A second reader [tightened three of these changes again](model-review-cores.md#what-was-wrong).

| Test | What it met | Change |
|---|---|---|
| `a_thief_who_writes_flat_out_cannot_hold_off_a_recovery` | The thief's sixteenth change beat the recovery, which then waited out a lull, as documented. | The second that it allows no longer includes one lull of at most 2 s. That is looser. |
| `fill`, in `limits.rs` | A send was in flight when its slow leader was given up, and ended unconfirmed. | Such a send counts as saved, against the limit. |
| `no_text_under_a_removed_devices_key_is_logged` | The sender moved to its home node in mid-story, and so offered no stale text to check. | The move comes first. |
| `standbys_return_to_a_zone_that_is_back` | A device was between two nodes at the instant of its first check. | It waits up to 2 s for an instant at which all have standbys. |

## A removed device's alert

`a_removal_alerts_the_rest_at_once_and_the_removed_device_never_again` allowed a removed device no wake-up, [which left a thief's victim unwarned](model-review-wake-ups.md#the-last-alert). Its name now ends in `one_last_time`, and it demands exactly one alert, and then nothing.

## The share of short reads

`a_crowd_leaves_half_the_window_to_messages_and_a_flood_starves_no_class` demanded that short reads get a 32nd of a full window, [which starved senders](../decisions/overload-after-a-lost-zone.md). It now demands exactly a quarter for them, and a 32nd for long ones.

## A model review of four of these, by reading

- `a_crowd_leaves_half_the_window_*` is as strict: its counts are still exact, and cover one more class.
- `races.rs` now excuses only a refusal for the rate. By that one lull it is still looser than at first.
- `limits.rs` allows one unconfirmed send, only behind a leader that is 250 ms late or more. Its bound on bytes is as strict.
- `zones.rs` is stricter in that both connections must be outside the lost zone, and looser in that any instant of the 8 s will do.

## The row cache in the simulators

The replica's simulator runs with no row cache, and the cluster's with 32 KiB, so that their reads still reach the disks. So the replica's own stories don't test that cache.

## A reload during sign-up

"a sign-up's shares are shown until they are saved" reloaded the page just as the page took its form off the history, and the reload then never happened.
It now waits for that step first, and no assertion changed. With 14 to 16 copies side by side, 42 of 104 runs stuck before, and none of 42 afterwards.

## An earlier run's messages

A light device passed every message of an earlier run during setup, unchecked, and failed every repeat of one afterwards. [That was wrong](../measurements/full-size.md#the-violations), since the store may repeat entries.
Now each must be signed, and a repeat must equal what setup found at that place.
A second model read it. It is stricter during setup, and afterwards forgives only an exact repeat, which is not shown. One that came as news would still count as unsent. A repeat of an entry that setup never read still fails.

## Two loosened tests have their first assertions again

Both had been right, and each showed a fault.

| Test | What it showed | Fix |
|---|---|---|
| `a_thief_who_writes_flat_out_cannot_hold_off_a_recovery` | A recovery waited out a lull in 23 seeds of 24. | [The recovery key has its own burst](bug-54-member-outruns-the-group.md#lulls). The test plays eight seeds, with the first among them. |
| `standbys_return_to_a_zone_that_is_back` | A device that took its standby only to try another node, or to go home, went unguarded for up to 1 s. | That wait spreads a crowd after a failure, so such a move now skips it. `a_device_that_moves_by_choice_soon_has_a_standby_again` checks every instant, and allows 200 ms. |

A second model compared both with their first forms. Each has its first limit and instant again, the first on seven more seeds and the second with one more assertion.

## Three more second readings

A model that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| `…_one_last_time` | As strict for the new rule. It demands exactly one alert, and keeps the minute of silence after a later message. The message that was waiting must still wake no one. |
| The unit test in the server's `pace.rs` | It is no fault test, and the behaviour changed on purpose. Its one exact case became three, on both sides of the new threshold. The old input, 900 entries a second on a busy thread, now gets a beat. |
| "a sign-up's shares are shown until they are saved" | As strict. The answer is still never handed to the page, which is the premise, and no assertion changed. |

## Memory that grows with the data

`known_issue_a_tree_keeps_no_more_in_memory_for_more_data` was expected to fail. That memory still grows, but [the row cache now makes way for it](../decisions/memory-budget.md).
`the_row_cache_gives_up_what_a_larger_tree_keeps_in_memory` checks that their sum is the same at two sizes.

## A fact that comes back during the last check

In seed 52001153 of `aftermath`, a contact gave back two lost facts while the members were being compared. The story asked for their common key about 20 ms later, before one of them had merged the two heads, which may take 150 ms.
It already allowed for a merge that was stored while it asked. It now waits 1 s for that, where P4 allows 30. It still does so only if the facts have just moved, and still demands a new fact and then exact agreement.
A second model read the change, and found it as strict for P4.

## Three small changes

| Test | Change | Second reader |
|---|---|---|
| The unit test in `staffing.rs` | The first thread now comes after two strained spells, on purpose. | As strict: it still demands the exact counts. |
| The unit test in `folder_watch.rs` | It reuses one watcher. | Stricter: both assertions stay, and an old event must end no later wait. |
| The random stories' receipts | A reader marks only [what its device has shown since it last lost its cache](promise-checks.md#sweeps-of-the-simulator-before-040). | Both checks are unchanged. The stories no longer pass the library a `seq` from before a lost cache, so nothing tests that input. |

## Two faults of the simulator's

In seed 61006388 of `liar`, a recovery's removal was delayed in the network after its device had crashed. It landed just after the story had listed the members, so a device that the story then synced was rightly out.
The story now waits for such calls, and checks everything again before it offers forgeries. Our first version only listed the members again, and a second model saw that the late removal then escaped three checks.

In seed 61013335 of `files`, every piece was missing after a restore. The simulator has a copier of pieces of its own, which took a shard with no leader for one with nothing to copy, and ended the backup.
It now waits until it has read each file log to its end. The real copier asks a leader, and fails as unfinished if it gets no answer. No simulated story runs that one.

A second model read both changes and found them as strict. Both seeds pass, as do 2,000 new ones of `liar` and 500 of `files`.

## The last changes before 0.5.0

This is a model review, by a model that wrote none of these changes. It read each change to an existing test, judge or model since `0f23b6f7`, and two earlier ones.

These are looser than they were. Each follows a change of behaviour or an open bug, so none was put back.

| Test | What it no longer demands |
|---|---|
| The random stories' `take_accounts_back` | That an account agrees within 30 s while its quarantine awaits a device that its owner lacks. The story recovers it instead. That breach of P4 is open, and has its own test. |
| The checks `last_moment`, `rollback` and `theft`, the soak's restores, and `restore_from_a_follower` in the simulator | That a follower which dies with the nodes is restored without a quarantine. It now outlasts them, so it also has time to finish writing. Their assertions are the same. |
| `trust_disk_holds_no_account_whose_shard_lost_nothing` | That a whole cluster holds no account, since that now holds all. It checks a spared shard beside a lost one, twice. |
| `a_reaction_accepts_a_request_but_sends_no_profile` | That the request stays, since [that rule was undone](bug-new-reaction-leaves-a-request-half-accepted.md). The count is still exact. |
| `lose_some` in the old stories | That a past member shows a change, if a restore lost both its return and the passing on. Present members are judged as before. |
| `passes_changes_on` in the old stories | That someone who returned under 0.2.0 or 0.3.0 gets the changes that it missed. Either text passes, so these stories can't show that an upgrade passes them on. A later change must now be shown, which is stricter. |
| `change_devices` in the old stories | That a removal after a restore is confirmed at once. It may be pending, and its target must still be refused and read nothing. |

These are as strict, or stricter.

| Test | Verdict |
|---|---|
| The two tests of a key whose chat may not be looked up | As strict. They read the printed line, which must have no id. |
| `a_setting_keeps_its_timeout_in_an_outage`, and four of the simulator's known issues that became plain tests | Stricter, since they must pass. The first has four commands and a tighter limit. |
| `limit_two_abandoned_links_that_were_given_back_do_not_tie_the_vote` | It has the same steps. A new test demands the removal after three days. |
| The two known issues of a follower that stopped lately, and of a rollback that skips nothing | Stricter. Each must pass, and what is left of its bug has a test of its own. |
| The three simulated tests of unreadable objects, and the one with Garage | As strict for the new count. The simulated ones also demand that nothing is called lost. |
| The tests of a waiting text's blocks, of a subscription's end, of a paste and of a saved loss | As strict. Only the calls or the key changed. |
| The tests of a replica that is too far behind, a distant node's backup and a reader that is cut off | As strict. Their steps moved into helpers. |
| "a pending removal says that it has not undone a thief's settings" | As strict: the block must go with no click. No test now presses the button, which is still shown after an error. |
| `messages_that_a_restart_of_the_computer_leaves_in_doubt_are_named`, the test of one dead follower of two, and the soak's `unfinished_removal` | Stricter. |
| The simulator's operator and its homes in doubt, and the model of the search for rulings | As strict. They pass on what the real ones do. |
| The adapted copy of the testers' judge | It allows a returned member the changes that it missed, as A1 promises, and now also demands them. Its rollback deletes the count of writes too, which is the harder fault. |

Two tests of a reaction to a request were still expected to fail, although their bug had just been fixed. The reader made them plain tests.

## When changes began to wait for a ledger

This is a model review, by a model that wrote none of these changes. It read each change to an existing test, story, judge, schedule or check script between `311860d9` and `1719cc9a`, and the mends below. It ran nothing.

These had been loosened without need, and were made strict again.

| Test | What was lost | What was done |
|---|---|---|
| The tests of `missed.rs` | Their helper overlooked the mark that hides an edited text. So two of them no longer showed that a removed device's unproven change has no effect, and it did hide the text. The old tests were right. | [Such a notice is now ignored](../decisions/missed-edits.md#when-no-member-has-it), and the helper overlooks nothing. |
| `check_removals` in `follows` | That the admin gets a key. Only a group that the ledger alone has may lack one, but every seed was excused. | It is demanded again without a ledger. With one, the admin must be a member. |
| `catch_up` in `disasters` | It excused a held `sync` even in a story with no removal. | That now takes a removal that was never confirmed, in another account. |
| `check mishaps` | The follower that it stopped did not keep the ledger, so no removal under load met a ledger that was down. | It also stops the ledger. The removal must bar its target and stay unconfirmed, while the owner sends. |
| `check_upgrade.py` | An old node and an old `verify` could end with any error that spoke of an update. | They must exit 1 and say "upgrade" again. |

Two are looser, and were left so. No random story has the wait for resignations, which every real node has. In the lab's `regroup`, the next member leaves in an admin's place, since an admin's leaving now waits. The counts are the same, but no group changes its admin under load. So 0.5.0 must be timed again with today's lab before the two are compared.

These ask for less, because the behaviour changed on purpose.

| Test | Verdict |
|---|---|
| The stories of `old_groups.rs` and `old_losses.rs` that demanded the repair of a lost change from before facts | Seventeen are gone with [that repair](../decisions/old-programs-and-old-data.md). Four others have the admin repeat the change, or demand a refusal. They still show that no one writes to a member whom it saw go. Nothing checks any more that the group mends itself. |
| `lose_some` in the old stories | For the same reason, a restore under 0.2.0 or 0.3.0 loses only messages. |
| The testers' script in which a restore under 0.3.0 loses a group's removal | It demands that repair, and now fails. `an_old_removal_that_a_restore_has_lost_stops_its_admin_although_old_records_have_followed` keeps its check of secrecy, but not the 30 s. |
| Seven tests of devices or nodes of 0.4.0, and the one of settings that an older program skips | Such programs are refused now. The two tests of a sign-in that must not vouch keep their assertions. |
| `a_group_carries_on_although_its_departed_admin_never_connects_after_a_restore`, `those_who_saw_a_lost_account_leave_go_on_sending` and `reads_on_behind` | They skip three days, since a quarantine now waits for every admin. That closed a leak, and `a_group_waits_for_the_only_member_who_knows_of_a_lost_removal` demands the wait. Their assertions are the same, but they no longer show that such a group goes on sooner. |
| The circle in `check restore` | For the same reason, it demands a refusal and then connects the admin. So it no longer shows that plain members alone bring a lost change back. |
| The three tests of `backed_up.rs`, ten of `backups.rs`, and half of the stories of `follows` | They run at version 5, the only one whose replies wait for a follower, with the same assertions. A new test covers every kind of change at version 6, with a ledger and without. |
| The test of markers in `link_order.rs` | It runs at version 5, since [renewal](../decisions/renewing-device-sets.md) hides a torn cut at 6. Backups at 6 still use those markers, and only the random stories check their cuts. |
| The two tests of a follower's guess, and the parts of two archive tests about freshness | They went with the guess. One of the archive tests now demands that no folder spares the quarantine. |
| `voteless_accomplice` in the check | No real restore has its state now, which was a roll call with no quarantine. `second_voter` and `removed_before_a_restore` check the two that remain. The simulator still makes that state, through `back_up_as_follower`. |
| The restores of released backups | They connect the devices that the quarantine awaits, since no backup without a ledger is spared. What must be shown is the same. |
| The tests of the rule about newcomers | They run at version 5, where that rule still holds. [Resignations wait](../decisions/resignations-wait.md) at 6, and `thieves.rs` checks that. |
| `what_a_thief_used_up_stops_neither_its_removal_nor_the_owner` | The owner leaves a friend's group, since leaving her own would wait. It no longer shows that a limit lets a resignation through. |
| The keyed text with other line breaks, and the keyed file without its place | Each repeat is now refused, and must name the saved message. One had been called saved, which was false. |
| The known issues of a second reading, a key that a copy has used, an edit that no member has, a thief's mute, and a file that 0.2.0 was writing | Each now asserts today's answer, and not the one that it had asked for. Those are a wait, a refusal that says "unknown", a hidden text, a listed mute, and a refusal to open. |
| `check_upgrade.py`, while the cluster serves | It kills no node until one runs the new program. But now all nodes go back once, and an old device must still work afterwards. |

These are as strict, or stricter.

| Test | Verdict |
|---|---|
| Ten known issues and limits that became plain tests | Stricter, since they must pass. They concern quarantines, a thief's acts, a dead bucket and an interrupted copy. |
| `no_removal_is_confirmed_while_the_ledger_is_down_and_each_says_when_there_is_none` | It keeps the old assertions, after the ledger is retired. Its two removals are then repeats, so only the simulator checks a first try. |
| The checks `last_moment` and `rollback`, and the soak's restores | Stricter. The follower dies with the nodes again, and has no time to finish. |
| The witness's stories, `a_single_backup_that_finds_a_fork_fails_and_stops_the_shards`, and the test of a text under a removed device's key | As strict. Each sets its premise up in another way. |
| `check restore` and `second_voter` | They restore without the ledger, so that devices must still give lost changes back. |
| The tests and the testers' two scripts in which a founder hands over or leaves, and `an_expelled_founder_can_remove_no_one` | As strict. They use the shares, or wait three days, and keep their assertions. |
| `a_send_from_the_command_line_marks_only_what_its_home_has_printed` | It had counted a printed message as unread. It now also demands which message is unread. |
| The tests of a setting that is given back, of a repeated removal's hours, and of a subscription of 0.4.0 | They moved with their code, and ask the same. |
| The tests of versions, sends, watches, the gateway, proxies and the page | As strict. Only numbers of versions, calls, wording or a confirming click changed. |
| `a_device_can_be_made_to_build_on_a_change_that_it_has_verified_with_no_send_of_its_own` | It had depended on which member won a race to replace a key, so it was wrong. The other two are now away, and the assertion is the same. Which change turned that race was not traced. |
| The replica's four tests of slow disks and of taking shards back | They use versions 5 and 6 for 4 and 5, since the oldest version moved. No seed or limit changed. The two known issues must still fail, and it is they that run at today's version. |
| `a_device_that_is_linked_after_restoring_an_old_backup_votes_beside_its_approver` | It was a limit, and must now pass. What is left of that limit has no test. |
| `scenario race` | Stricter. Every device must catch up within 30 s. |

The stories of `disasters` and `outages` are new, but their judges were eased after seeds had failed. `disasters` excuses a group that an unconfirmed removal stops, which is a known issue. `outages` excuses what a departing member misses from the moment that its departure is offered, and a gap in a log once all its members have been offered one. It does not ask whether a bar had begun. The other modes have neither excuse.

## When nodes got lanes and inboxes, and fronts became edges

This is a model review, by a model that wrote none of these changes. It read each change to an existing test, story, judge, limit or workload from `26d698fd` to `41e0dd28`, and ran none of the old tests.

The check `rollback` now waits until the follower has a message before it kills the nodes. The old check was wrong. In the run that failed, the nodes died at most 210 ms after that message was saved, and a follower asks every 200 ms. The message is nowhere in that follower's folder, which has the one before it and copied no shard again. So the backup had nothing that the disks lacked, and the loss was within the promised 2 s. The ledger stopped the shards, and both removals held. Every assertion stays, and the kill still follows the removals at once.

These had been loosened without need, and were made strict again.

| Test | What was lost |
|---|---|
| `presence_precedes_rounds_so_a_device_that_has_just_returned_misses_no_push` | It ran only at version 5, though a visitor at version 6 relies on the same order. It has both now. |
| `a_return_to_its_home_asks_no_shard_unless_the_inbox_has_forgotten` | It would have passed with a counter that never moves. It has a control again. |
| The comparison of inboxes with shards | After any block, it excused every conversation that an inbox left out. It now excuses only those in which another member may have ended a block. |

These ask for less, and were left so.

| Test | Verdict |
|---|---|
| `a_fellow_that_has_flushed_lends_any_kind_of_key_that_has_not_changed` | **Eased after it failed, and the system was not fixed.** An unchanged row of an account's writers now counts as changed if another row of its scan has. The known issue was widened to say so. That cause was read in the code, and not traced. |
| `most_of_a_leaders_reads_are_loaded_before_their_entry_is_committed` | Followers no longer load ahead, on purpose. It has the same bound for the leader alone, with one shard and half the load. |
| The simulator's check of "current" | It owes what was saved before the device asked to sign in, and no longer what was saved before the answer. That is what the promise says. A standby that takes over is still dated by its own sign-in. |
| `fresh_copies_keep_the_log_short_and_hold_up_no_cut` | The limit of 400 ms holds for a restore with a ledger. Without one it is 800 ms, since a cut now takes three rounds. The promise is 2 s. |
| A local cluster's stop, and the workload `crowded-restart` | A node has 30 s to stop in place of 20, and six restarts have 130 s in place of 42, since stops are paced. The load is the same, but the old figures no longer compare. The check still demands 3 s of a node with few devices. |
| `devices_move_back_one_by_one_to_a_node_that_has_returned` | Stricter in time. But it sets the pace that it checks, so it no longer bounds the default. |
| The five stories of a line in `turns.rs` | They run with no inbox, or no line forms. So none has a line beside an inbox. |
| `a_reader_that_is_killed_every_few_round_trips_keeps_what_it_has_achieved`, and the packets of a quiet return | A return takes less, so each control had to move: five round trips for six, and 10 packets for 14. What they guard is unchanged, and the first is harder to pass. |
| `known_issue_senders_are_told_whose_rotation_is_lost_until_she_connects` | It takes any refusal that does not name her, in place of one wording that depended on a race. |
| `a_message_that_overtakes_a_setting_by_a_lease_is_not_judged_without_it` | It judges only once the message has come, which it now demands. So a confirmation before that is no longer checked. Four messages must still come first. |
| The stories of `peak` | They are unchanged, but CI leaves them out of its run with three lanes, which need more CPU. That is a known issue. |
| The two tests of a tunnel's pump | The front has their equals. Nothing now tests giving up on a node that stalls. |
| The unit test of a saturated core | It no longer checks the share of busy time, which the test of rounds still covers. |
| The lab's light devices | They check no signature in TLS, and arrive at a limited rate during setup. A node's work for each is the same. |

Fourteen tests went with the spreading of shards and with summaries, whose code is gone. The mode `lanes`, the comparison of inboxes with shards, and tests of lanes on real processes take their place. In the successor of `killing_nodes_whose_shards_run_on_several_threads_loses_nothing`, one node of three is stopped and not killed.

These are as strict, or stricter.

| Test | Verdict |
|---|---|
| `catch_up` in `disasters`, `check_epochs` in `follows`, the round trips of a short backlog, and `guests_who_repeat_a_holders_refused_fact_do_not_hold_up_its_own_changes` | Stricter. The last had taken any outage for a limit. |
| `limit_a_removal_that_needs_two_signatures_bars_no_one_without_the_ledger` | Its bug is fixed, and three tests demand the opposite. |
| Two known issues of rollbacks that are now called limits | Their bodies are the same, and each must still fail. |
| Four filters that pin a device to its node, `a_sleeper_sends_before_it_has_read_its_backlog`, and the test of two copies on a later shard | Each only sets its premise up again. The last takes the first seed that gives two shards, whatever follows. |
| `a_gap_in_an_inbox_is_noticed` | It plants the new kind of gap, and demands the comparison's failure. It no longer shows that the promises' own checks would notice. |
| `spoiled_for_cyd`, the forks in a trimmed log, the cut that must equal its shard, the dropped expulsion, and each node down in turn | Each had its premise by luck, and now sets it up or tries more seeds. No assertion changed. |
| The follower's unit tests, the acceptor's, those of WebSocket frames, and all that read a node's lanes | They moved with their code, and ask the same. |

Three new tests on real processes looked once at something that can come a moment later: a node's report, the cause in a bucket's status, and the removal of a notice in the page. They now wait for it.

One harness changed after that review, and a second model reader accepted it later. The simulator aged a bucket's backup by a lane's last turn, so a story with three lanes took a cut for newer than it was. It now goes by the present time, which can only raise an age.

## When operators got names

| Test | Change |
|---|---|
| `known_issue_a_node_cannot_remove_another_without_the_operator` | It now passes, under version 6 and with a stand-in for signatures. It asks from every node, and also demands that a signed removal works. |
| `a_node_logs_a_closing_and_a_reopening` | The line now names the operator and the account, where it gave the account's id. |

## Old history

These changed after they had failed.

| Test | Change |
|---|---|
| `old_history_moves_to_garage_and_on_to_minio`, and its twin | They had two people, who share one conversation, so the store rightly had more than one person's messages. They now have three, and ask the same. |
| The same two | They counted a node's whole folder as history if the temporary folder's own path had a part of that name, and then failed. They now look only below the data folder. |
| `old_history_is_read_mended_and_never_left_behind_once_its_bucket_is_retired`, before it landed | It ran `mend` before the restarted node listened, and left out the `cluster wait` that ends a restore. It now has both. |
| `the_seals_of_replaced_keys_move_too_and_sends_need_none_of_them` | With three lanes it failed its comparison of sizes. It now lets the disk flush before it takes the first size, and has the same bounds. |
| The mode `history`, in its check of P5 | In seed 39 a member's removal waited for the ledger, whose bucket was down, and the bar kept one message from that member. The mode `outages` excuses the messages between such an offer and its end, and `history` now excuses the same ones. |
| The mode `history`, before it landed | Its stray PUTs could outlast its wait, which stands for a day. They now take under half of it. [The design's notes](../decisions/old-history.md#what-we-got-wrong-on-the-way) have the seed. |
| `a_process_that_starts_with_a_moved_backlog_sends_elsewhere_while_the_bucket_is_silent`, before it landed | It first sent to the conversation whose backlog had moved, and failed. That is now a known issue, and the test sends to another. |

## The costs with three lanes

`sends_returns_and_idle_nodes_keep_to_their_budgets` failed with `SIM_LANES=3`, since its budgets were those of one lane. Each shape now names its lanes, and a new one has three, with budgets of its own. No budget rose, and most fell.

## Returns

These changed after they had failed.

| Test | Change |
|---|---|
| `a_device_keeps_its_place_the_next_is_put_off_and_one_of_an_earlier_release_gets_in` | The acceptor now ends once it has sent its flight, so only an error counts as a lost place. The words before that flight are demanded as before. |
| `proposals_are_announced_and_ended_although_their_notices_are_lost` | Its node met no gap, and so sent no `Resync`. It now makes 24 groups in place of four, so that every shard has a change. No assertion changed. |
| `a_crowd_whose_other_calls_are_refused_is_told_to_return_one_by_one_too` | No sign-in came while the window was full, since a return no longer asks for its shards. The crowd now comes 2 ms apart. No assertion changed. |
| `a_crowd_that_obeys_keeps_the_node_busy_and_is_refused_about_once` | Its queue has the new default of 16,384 places, in place of 4,096, and it has a third crowd of 30,000. Its bounds are the same. |

The test of the handshakes' beat went with that beat.

## With trimming and the scrub

None of these had failed.

| Test | What changed |
|---|---|
| `a_node_makes_two_puts_a_second_…` | It had counted only packs since receipts came. It counts every PUT again, and still counts the packs. |
| `nothing_leaves_before_its_wait_…` | It starts a follower, since a drop now needs one. A new test demands that nothing leaves without. |
| The stories of the mode `bucket` | A reader holds the bucket first. Stories that trim read less often, and check every head instead. Those that cut the bucket's power read no cut, and are judged once all is calm. The mark for a further base now counts those that are left. |

## A model review of all changes since `687a86e5`

A model that wrote none of them read each commit that changed or deleted a line of a test, a story, a judge or the lab. That covers the five sections above. It went by reading, and ran only the tests that it tightened.

### Looser

| Test | How | What was done |
|---|---|---|
| `a_crowd_that_obeys_keeps_the_node_busy_…` | With 16,384 places, its two earlier crowds were never refused, and a node with little memory has fewer places. | The earlier queue is back beside the new one, and passes with its old bounds. |
| The stories of the mode `bucket` | Only about a quarter still read cuts as often as all did. Those that cut the bucket's power are restored only after the nodes have mended it. | The test plays 60 seeds in place of 30, and demands a deletion and a power cut. A restore straight after a bucket's power cut is still in no story. The known issues say that only a running cluster mends. |
| `a_crowd_whose_other_calls_are_refused_…` | The assertion is the same, but the crowd no longer comes at one moment. | A known issue, below |
| `a_long_visit_renews_its_cursor_…`, which was not listed | It first allowed no question to a shard at a death, and now allows two, for the shards that have no leader. It also waits 10 s before anyone signs up. Its control is stricter. | A known issue, below |
| `a_device_whose_question_is_voided_in_line_…`, which was not listed | It demanded the second answer before the last of the line had its first. It now demands only that the line is not empty by then, with a crowd that joins after the voiding. | That still tells the front of the line from its end, so it stays. |
| `a_process_that_starts_with_a_moved_backlog_…` | It no longer sends to the conversation whose backlog has moved. | The device has since been fixed, and `a_device_with_a_moved_backlog_goes_on_sending_…` sends there. |
| The mode `history` | Its stray PUTs take at most 400 ms, and the same bound shortens every late request. | No reading can beat a stray that outlasts the wait, and the promises state that assumption. The planted early drop is still demanded to be noticed. |
| The mode `history`, in its check of P5 | It excuses what a member lacks between the offer of her removal and its end, even while the ledger is up. | Accepted. A bar is [meant to](../../docs/groups.md) keep those from her, and the rule is the one that `outages` has. It excuses nothing for a member who stays. But only `outages` also checks that a bar holds. |
| [The two tests of a failover](#two-tests-of-a-failover) | Their successors show the fixes. But one dropped 20 seeds under load, and the other went from 25 to 100 ms, for any one of eight nodes. | Both earlier tests are back beside them, under names that say what they show. |

### As strict, or stricter

| Test | Why |
|---|---|
| `costs.rs` | No budget rose. Under `SIM_LANES=3` it now plays the same seven shapes, of which one has three lanes. |
| `proposals_are_announced_and_ended_…` | More groups only make sure of the gap that it is about. |
| `a_device_keeps_its_place_…` | It still reads every word, and then the handshake's first byte. |
| The count of PUTs | It adds a bound and an idle check to the count of packs. |
| `nothing_leaves_before_its_wait_…` | The follower is a premise, and has a test of its own. It also went from `skip` to skewed clocks, which was not listed. `skip` tells the nodes that the time has been served, so it was the wrong fault, and the skew is longer. |
| `a_disk_that_has_given_up_more_…`, which was not listed | It names the node that is down as gone, as an operator has to. It asks the same. |
| The two tests of old history on real stores | A third person, and the same checks. They count only folders below a node's own. |
| `the_seals_of_replaced_keys_move_too_…`, and the test of a retired bucket | They wait for a flush or for the cluster, with the same bounds. |
| The tests of operators, and of a closing's line in the log | They wait for events, and ask more. A known issue's test became one that demands the fix. |
| The stories and tests of takeovers | A third of the stories tell standbys later, and no bound changed. The test that failed with three lanes was met by a fix to the device. |
| The handshakes' beat | It is the only test that was deleted, and its code is gone. |
| Those of certificates, gates, links, a store's objects and fronts' dials | They follow their code, or ask more. |
| The lab | No rule of its judge and no earlier workload changed. A run that is cut short counts what was on its way as missing. Light devices ask for facts sooner, as real ones do, and renew their cursors, so compare two programs with one lab. |

### What the looser ones hid

- **A sign-in that waits for a round counts against no `open_calls`.** The crowd that came at one moment used to be refused at its next step, the question for its shards. That step is gone, and all 200 passed a limit of 8 with no long wait asked of them.
- **A device that signs up just after a founding can stay on its second home.** It was seen once, for 220 s, and the test's first 10 s step around it.

### Two changes beside P6 and P7

A removed or barred device gains nothing by either, as far as reading shows.

- **A sender's sign-in on its standby** takes the path that every sign-in takes on a quiet gateway, with the same question at the same freshness. No call starts before the answer. A removal that is pushed meanwhile outranks that answer, and the last moments are released as before.
- **A return passes the line** only after a current answer to its sign-in, and only as a member that could be pushed any entry. Passing picks the time and nothing else, since the inbox checks that again when it answers. Shards that came with the sign-in are used only if no news came meanwhile, and never while device sets are being compared.
- **A renewal** goes only to members, carries nothing, and is answered like any question. A kept place gives an earlier turn, in which the shards still check the device.

## Two tests of a failover

Both were new, and passed with their fixes taken out. Their successors fail then.

| Test | Successor |
|---|---|
| `no_election_after_a_kill_under_load_waits_for_a_tick` | `a_successor_whose_write_ends_stands_without_waiting_for_a_tick` holds that write back. Its bound of 30 ms was chosen from runs with and without the fix. |
| `a_sender_does_not_wait_for_the_lazy_rounds_of_a_crowd` | `a_sender_does_not_wait_for_the_rounds_of_a_crowd` freezes a node that the send does not need, since the simulator delays no lazy frame. |

## Five stories with three lanes

These pass with one lane, and failed with `SIM_LANES=3`. The product was not changed for any of them.

| Test | What its trace shows | What was done |
|---|---|---|
| `nodes_share_what_an_account_has_used`, `a_limit_holds_while_the_accounts_shard_is_slow` | The account's home changed 2.8 s after the founding. So the device that is meant to stay at the leader used two nodes, and passed its limit by 123 KB, which the manual allows. | The cluster settles first. The bounds and seeds are the same. |
| `a_long_visit_renews_its_cursor_…` | The device was invited home while it had last been told to avoid that node. It dialled another, and was not invited again within a minute. | **A fault of the product's, which is open.** |
| `a_device_that_the_inbox_can_answer_passes_…` | Its question had no answer within 200 ms. | **Untraced, and open.** |
| `a_device_whose_question_is_voided_in_line_…` | The question was answered at once, so there was nothing in line to void. | Its set-up does not bite with three lanes. |

The last three are new, and are unchanged. **CI plays them with one lane only, which is looser than for the other stories.**
A second model reader confirmed that. It found the first two as strict in their bounds, but the four tests that share that set-up no longer cover a cluster's first seconds.

## A missing wait in the tests of old history

`old_history_moves_to_minio_and_on_to_garage` failed once, since it moved the ledger while a shard did not serve, just after a wiped node and the bucket had come back. The command rightly refused, and changed nothing.
It and its twin were then made to wait for the cluster first (`5e351984`). **A second model reader found that looser,** since `revive` had already waited, and suggested waiting for the last hand-over right after `revive`.

We then traced it. For about 2 s after `revive`, leaders hand shards back to the wiped node. In three of six rebuilds, `status` called one shard unavailable for up to 0.1 s of that time, since the nodes report at different moments, or a new leader has yet to hear from its followers.
So the command had failed on a mere hand-over, which is the product's fault. Commands now look again for up to 5 s. Both tests are as they were before that commit, with neither wait, and each then passed eight runs, two at a time.

## The test of a proof's pages

`a_page_of_a_proof_reads_few_entries_that_have_moved` had not failed. It asserted that a page has under 64 digests of moved entries, which stood for a bound on round trips. Pages are longer now, so
`a_query_takes_round_trips_to_the_bucket_by_its_bytes_and_not_by_its_entries` replaces it. That bounds the simulated time itself, and compares every digest.

## The judge of bars, and a remover that is lost

Seed 4000055 of `outages`, with three lanes, was said to show a message behind a bar. One of three devices had asked to remove both others, and was then lost. The two outvoted it, which rightly ended the second one's bar, and a recovery put that one out later.
The judge already excused a bar whose author was outvoted, but knew of that only from the author's own events. It now also takes the cluster's list of pending removals, where the author is barred by two or more signers. Nothing else is excused that was not before.

## The three stories that failed with three lanes

CI now plays [all three](#five-stories-with-three-lanes) with three lanes too.

| Test | The cause | What was done |
|---|---|---|
| `a_long_visit_renews_its_cursor_…` | The device shuns a node for 3 s after it has lost it, and was invited back within that time. Our earlier reading was wrong. | An invitation ends the shunning. The test is unchanged. |
| `a_device_that_the_inbox_can_answer_passes_…` | Only a question that was read together with its sign-in could pass the line. With three lanes this one came a millisecond later. | Any question is now judged by its cursor. The test is unchanged. |
| `a_device_whose_question_is_voided_in_line_…` | Each core has a line of its own, and the dozen devices had filled another's. So the test's own check of its set-up failed. | **Its node now has one core.** It asserts the same, and fails with one lane and with three if a voided question loses its place. |

The front's `a_failed_links_tunnels_close_in_turn_…` counts the tunnels that are left after one turn. That is now 95 in place of 90, since a turn closes three and not eight.

## A frozen node's idle standbys

`idle_standbys_take_over_in_turn_…` demanded the first takeover within 1 s of a freeze, and failed once a node with a crowd [was first only doubted](../decisions/doubt-before-leaving.md). It now demands none for 2 s, and the first within the next second.
Its other bounds are the same. That is later on purpose. `noise::a_node_that_stalls_once_…` and `a_node_that_stays_silent_…` hold messages to 400 ms during those 2 s.

## A model review of all changes since `5e351984`

A model that wrote none of them read each commit that changed or deleted a line of a test, a story or a judge. That covers the sections from "A missing wait" on. It only read, and ran nothing.

### Looser

| Test | How | Verdict |
|---|---|---|
| The judge of bars | It excuses the bars of a device that was ever listed as barred with two signers, even if that device never heard so. Two signers have not always outvoted it: among five devices, its bars can still stand. As before, the excuse covers the whole story, and so the time before the vote too. | Accepted, since a device that heard of any bar by another was already excused, and seed 4000055 shows that the old judge was wrong. A stricter one would excuse only what was sent after the vote was carried. |
| `idle_standbys_take_over_in_turn_…` | The first takeover may come 3 s after the freeze, and not 1 s. Its message is sent 2 s later too, so it no longer covers the first seconds. | Accepted, since that wait is the design. It now fails on an early takeover, and two stories of `noise.rs` hold messages to 400 ms in those seconds. |
| `a_device_whose_question_is_voided_in_line_…` | Its node has one core, so nothing shows any more that a voided question keeps its place among several. | Accepted. Its assertions are the same, each core has its own line, and it now runs with three lanes too. |

### As strict, or stricter

| Test | Why |
|---|---|
| The two `old_history_moves_…` tests | They have again every line that they had before `5e351984`, and no added wait. The command that they call now looks for up to 5 s, and a test shows that it still reports an outage. |
| The test of a proof's pages | It compares every digest, where the old one counted them, and bounds the time of three kinds of query. Its proof fits in one page, so it no longer follows `rest` across moved entries. `a_new_device_becomes_current_however_slow_the_bucket_is` asks for a long proof from a slow bucket, but does not assert that it came in pages. |
| The two other stories that failed with three lanes | They are unchanged, and CI no longer leaves them out. |
| The mode `history` | It now judges bars too, with the excuse above. |
| `a_failed_links_tunnels_close_in_turn_…` | Its count after one turn follows the new pace, and is still exact. All tunnels must still close within 100 ms, and it now checks when a device is told why. |
| The test of a node's beat in `pace.rs`, which was not listed | Its two rates follow the halved threshold, and are as near to it as before. |
| `a_front_is_lost_once_most_nodes_say_so`, which was not listed | Its successor in `hearsay.rs` tries exactly half of the nodes and one more, and then the watchers. |
| The tests of links, of a revoked operator, of the app and of the browser | They follow new names and types, print more, or ask more. |
| The soak | No rule of its judge changed, and no planted fault was dropped. With a bucket, every restore is held to a follower's tighter bound. |

### The tests that stand for scripts

Every Rust test that [that list](scripts-with-no-verdict.md) names exists. The reader compared eight of its rows with their scripts' descriptions, and two of those with the whole script. It did not undo any fix.

| Script | Verdict |
|---|---|
| `late_follower_lets_old_disks_save` | The test guards the stop, and adds a stale follower. It leaves out the restore with which the script ends. |
| `backup_skips_files_after_a_fork`, `rejoin_strands_saved_messages` | They take the same steps, and ask the same. |
| `lost_link_wedges_its_approver` | It asks the same, but six days after the restore, as the list says. |
| `journal_reads_exhaust_memory` | It makes the script's call, and bounds what is open. It is **looser,** since memory that grew anywhere else would pass. |
| `overload_outlasts_a_lost_zone` | It cuts a zone for the same 20 s, and compares the delay afterwards with that in calm. Only simulated work counts. |
| `corrected_clock_keeps_wakeups_refused` | It guards the cause. It is **looser,** since no wake-up or alert is sent. |
| `shown_send_is_refused_after_a_rollback` | **Looser.** The script forbids the refusal after any rollback. The tests do so only if more was lost or places were skipped, and a `limit_` test expects it in the remaining case. |

### What the reading of the code found

- **A gap could hide that an account had begun to use a further shard.** A later gap in that shard then told its devices nothing, so they stayed current without a message. That was fixed, with a test, before it landed.
- **A device that rests can lack a message until it is called in.** That takes a gap at its standby's node before the takeover, or a first node that was over 1.5 s behind. It does not say that it is current. But in a crowd it now rests for longer than the 30 s of P4, which is a [known issue](../../docs/known-issues.md#at-a-large-size).

## A model review of the changes since `7c821df9`

A model that wrote none of them read `6ff2224a`, `f39d00fd` and `6a4a0d65`. It did not run their tests or undo any fix. No test became looser, and it agrees with the verdict above on `idle_standbys_take_over_in_turn_…`.

| Test | Verdict |
|---|---|
| `a_stream_of_late_frames_makes_no_suspect_…` | As strict. It only passes a new argument, which shares nothing. So a story with three lanes is all that tests the sharing of proofs. |
| The two new tests of rests in `calls/tests.rs` | Sound. Each also has a standby that must go on resting. After a takeover they ask that a resync is owed, and not that it is sent. |
| The two new stories of rests in `takeover.rs` | Sound. Each shows that the timetable was long, and the first that the held message is shown once. |
| `a_dry_run_of_a_rotation_in_thousands_…` | Sound. It passes the limit of 2,048 entries, and relies on the harness to compare the replicas. |

The reading found no fault that loses a message or answers wrongly. It left two remarks, and neither was reproduced.

- A shared proof of a delay has no time. A lane that has stalled takes an old one as new, which can cost one wrong vote.
- If a node's peers never miss it, the 10 s of a held push count back from the device's own request. A crowd whose lines are silent for longer, and are then reset before their pings, could so rest without a message. An unanswered ping does not lead there, since the device then signs in at once.

## The judges of bars in 0.7.0

No one else has read these changes yet.

| Judge | Before | Now |
|---|---|---|
| A device's bar | A bar whose author was outvoted was excused for the whole story. | It is excused only for messages that the device was given after someone had asked for its author's removal. Seed 7000114 showed that an author can also be outvoted with no vote ever listed, so its removal before the target's counts too. In seed 7100943 the judge took a device that had merely been told of a bar for its author. |
| What a departing member lacks | All from the offer of its departure was excused. | Only what follows the marker of a bar, or a joining that the departure has crossed. |

A gap in a log is still excused once all its members have been offered a departure.
