# Tests that changed after 0.6.0, and whether each is as strict

This is a model review. A model that wrote none of the changes read those to existing tests, judges and harnesses between `07d14557` and `4fa56b70`. It only read, and ran nothing.
It left out `check/procedures`, which is new. [The earlier reviews](replaced-tests.md) end at 0.6.0.

## Looser

| Test | Change | Verdict |
|---|---|---|
| The judge of bars, for a device | A bar is now also excused if its author was removed before its target. If the device that was told of the bar had not asked for it, everyone who ever asked counts as an author beside that device. | **Looser.** One author whose bar has ended excuses all, although another's bar may stand. The excuse begins at the first request against that author, even a refused one, and not when the bar ends. So it could hide a bar that is lifted too early. It should count only those who asked before the promise, and begin once the cluster lists that author as barred or out. |
| The judge of bars, for a member who had no seat at the offer | All that it lacks is excused, from the next change to the group until it is out. Nothing was excused there before. | **Looser.** It needs no marker, and no answer that names a bar. It could hide messages that a new member never got. It should demand an `Unwritten` that names that account in that group. |
| `a_follower_copies_old_history_and_puts_back_what_the_bucket_loses` | Its restore now has `--give-up-messages`. | **Looser, and it hides a fault.** No message is sent after the copy, and the test finds every saved one in the end. The restore is refused because `is_outrun_in` counts all commands, and not messages. With the option, it also reads no old history first, and may fall back from damage unnoticed. It should pass with no option. Until then, the test should verify the other bucket and assert the refusal first. |
| `nodes_back_up_to_*_and_are_restored_from_there` | The second restore now has that option. | **Looser,** but the option is due, since the copy lacks a message. The `verify` that follows makes up for the reading. Neither test shows that "is later than this one" is the only refusal, or that it comes at all. Both should try with no option first. |
| `a_member_gets_what_was_changed_while_her_departure_waited_for_the_ledger` | Both leavings now have the admin away. The two removals wait 20 s more, and then demand the edit itself. | **One case is gone:** a leaving while the admin is connected. `(true, false, false)` has since brought it back. The removals ask for more. |
| The two checks of an upgrade in CI | They start from 0.6.0, and no longer from 0.5.0. | **Looser.** Nodes still speak version 5, and the manual promises an upgrade from 0.5.0 while the cluster serves. Only its stored data is tested now. The run with no follower now has a ledger, so no run is without one. One further run from `311860d9` would cover both. |

## Turned round

| Test | Change | Verdict |
|---|---|---|
| `known_issue_an_account_that_a_restore_has_lost_can_be_closed` | It must now pass, and the returning device must be refused. | Stricter. It is the only `known_issue_` test that has gone. |
| `a_shard_that_opens_with_no_ledger_lifts_the_bars_…` | Its successor demands that the bar stays, and that the removal follows. | Stricter. The old one asserted the bug. |
| `a_copy_counts_only_while_a_follower_runs` | Its successor also demands the follower that has the copy. | Stricter. |
| `a_removal_is_not_confirmed_before_the_devices_prepared_facts_are_applied` | A chain end is saved while the ledger is down, where it was refused. | As strict about the confirmation, which must still wait. It follows the weaker promise below. |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| The judge of bars, otherwise | An outvoted author no longer excuses the whole story. A seated member is excused only behind a marker, and a marker does not end the check of what it was shown. | Stricter. |
| `move_nodes` | It also writes the nodes' new ports into two backups' `addresses.json`. | As strict. The move is the harness's own, and no other byte of a backup changes. `a_restore_asks_about_every_node_that_its_backup_knows` demands the refusal that it avoids. |
| The other tests of released data | They add 0.6.0, and expect each release's own version. | As strict. No archive was replaced. |
| Three tests, `check`, the soak, the lab and `crowd.py` | They found clusters with `--without-ledger`. | As strict, since those are the clusters that they had. No rule of a judge in `check` or the lab changed. |
| The simulated bucket | A request ends when its caller's patience does. | As strict. It follows the real one. |
| `a_front_key_that_has_been_replaced_no_longer_counts` | It no longer copies the key, or restarts the node. | Stricter. |
| `a_node_that_was_away_or_has_lost_its_log_…` | A lone node must refuse the revocation. The old assertion follows, with `--authority`. | Stricter. |
| The tests that delete or put back an audit log | They do the same to `standing.list`. | As strict. |
| `a_revocation_that_no_node_has_taken_…` | It calls the two steps of a revocation, and not the whole. | As strict about the folder. Tests on real processes demand the error. |
| `a_ledger_that_a_restore_has_left_opens_only_if_that_came_to_nothing` | The order of a mark and a claim decides, in place of a list of eras. | As strict. It has both outcomes still. |
| `a_bar_passes_a_full_queue_…` | The answer must name the accomplice too. | Stricter. |
| `verify_dates_missing_files_…` | It also demands that a restore refuses. | Stricter. |
| The rest | They follow new names, fields and arguments. | As strict. No existing browser test changed. |

## Promises that are weaker

| Where | What changed |
|---|---|
| `docs/promises.md`, a restore with a whole ledger | It has gained an exception: a new key that finished a removal during an outage can be lost. That is called the only one. But [a suspension, and the calling off of a resignation](../../docs/accounts.md#the-ledger), also take effect before the ledger has them. The exception for the key has since been [taken out](../decisions/finishing-without-the-ledger.md), and the page names the others. |
| K1 and K3 of `check/promises.md`, and "Restores" in `docs/security.md` | They are unchanged, and have none of these exceptions. So they promise more than the product does. |
| `docs/backups.md`, a backup that is behind | It can also lose files and old history that it has yet to copy. |
| `docs/backups.md`, shards that wait | A shard now also waits beside a forked one on the same nodes, or if the bucket has damaged its newest object and that object's receipt. |
| `docs/backups.md`, a damaged ledger | Another cluster's operator can cause that, by retiring it in a rehearsal. |
| `docs/backups.md`, the store | It must also list in order, and heed `start-after`. |

The other changes to those four files promise more. One line of `docs/old-history.md` is no longer true. It says that after a `verify`, `--give-up-messages` "gives up nothing that is there". The option now also gives up a later backup in the ledger's bucket.

Two new tests are expected to fail, and the known issues have neither yet: `known_issue_a_ledger_that_was_retired_out_of_reach_…` and `known_issue_a_newest_pack_that_is_lost_with_its_receipt_…`.

## New tests

None asserts nothing. Two demand only that a command succeeds: `a_muted_group_is_accepted_by_its_id` and `a_node_that_is_off_holds_up_no_key_to_a_bucket`.

| Test | How it waits |
|---|---|
| `a_suspended_watch_beside_another_command_swallows_no_wakeup` | **For a time.** It sends up to 20 messages, waits 3 s after each, and passes on any one wake-up. So 19 may be swallowed. It should wait until the cluster knows that no one looks, and then send one. |
| `a_request_may_take_longer_than_its_patience_while_bytes_move` | Its mock sends a byte every 100 ms of real time, against a patience of 3 s. Time is its subject, but a stall of 3 s would fail it. |

## A second review, from `5eabd75b` to `bf6e2e24`

A model that did not write the changes read those to existing tests in this range. It built and ran nothing. It found no failing fault test that was eased to let a loss or a wrong answer pass.

| Test | Verdict |
|---|---|
| The simulator's `finish`, which ends most commands | **It is looser, and can hide a late command.** It now waits for every `Event::Extended`, from any device and on any line. By reading, a device on a fast line also earns that time when the cluster is slow to answer with 16 KiB of facts, and no story would notice. It should count only the command's own device, and only behind `set_line`. |
| `an_aged_ledger_folder_takes_changes_as_fast`, which was expected to fail | Its successor is as strict about speed, since it proves that the folder is not listed. **But it leaves a new fault unshown.** It asserts that "a record behind a gap is seen" with a gap of two. The fix [misses one behind a gap of five or six](../decisions/an-aged-ledger.md), which the old listing saw. That needs a test that is expected to fail. |
| The cases of a flood and of a slow uplink through a front, and of a thin link between nodes | They are looser. Their faults are reported fixed, but they were deleted where they could have become plain tests. Their successors have no real front, and the thin link's demands a handover and no saved send. So CI would miss a relapse in how the parts are joined. No test shows the stalls at each new try of a thin link. |
| The other four cases that left `check/known_issues` | The two of large groups ask for more, since one command must now do, and a removal's timeout is tighter. All four are looser in that they no longer use real processes. The successor for a shared home asks only for a local status, and not for a saved send. None hides a known fault. |
| `stalls_that_the_others_have_had_lately_…` (`141af62e`) | It is looser for a sound reason. Beside noise of 70 ms, stalls now count from about 290 ms and no longer from about 150, and the test pins that more closely than before. The threshold is the fix itself. [Its price](../decisions/judging-noisy-nodes.md) is a worse p99 in the simulator, which the known issues list. |
| `a_node_that_stays_late_is_emptied_…` (`141af62e`) | It is turned round with the design, and is as strict. No idle device may move, and no message may wait over 50 ms. Another test still demands that a device leaves with its next news. |
| `a_node_is_doubted_only_while_…` (`141af62e`) and `appends_wait_out_the_longer_gap_…` (`d5b33087`) | Each was deleted with the code that it tested, which is sound. |
| The stories of a follower (`f95f9cc0`) | They are as strict. The seeds, the checks and the marks that must be reached are the same. The new removal comes after the follower has stopped, so the backup is the same too, and a false "backed up" would fail the story. |
| `sign_ins_that_wait_for_a_round_…` (`d73660e1`, `1bcbe99c`) | It is as strict about the bound, which is still exactly 8, and all 100 devices must still catch up with one node frozen. One frozen node no longer holds up a round, so it had to freeze more. It now looks at one node and not four, but all run the same check. |
| `long_journals_that_many_accounts_ask_for_…` (`accd45b9`) | It is as strict. Only a check of its set-up changed, since pages now end at 64 KiB, and it still demands a full page. The bound on memory is the same. |
| `an_accounts_open_answers_are_bounded_…` | It is as strict. Equal calls now share a fetch, so it makes unequal ones, and the test above makes equal ones. |
| `a_device_pings_often_only_while_it_is_in_sight` | It is looser for a sound reason, since pulses replace the pings. The promise of 5 s now has 20 seeds, but none with a node that sends no pulses. |
| The stories of returns | A quarter of the seeds now have busy gateways in place of the default. No check changed, so they are as strict. |
| The two tests of lending, a setting's timeout, `an_empty_file_stops_no_node`, `a_folder_is_outrun_only_by_…`, `read_all` and the test of `SentFiles` | They are stricter. Two of them were expected to fail and must now pass. |
| `check/procedures`, and the rest | They follow new options, names and arguments, and are as strict. |

One test that did not change says less than its name does. `a_copy_is_pieced_together_although_an_index_of_history_is_damaged_too` runs in version 5. The author of the patching of replicas reports that its seed 1 stops the shard in version 7, with or without a patch, and did not trace that. That run should be a test that is expected to fail.

A further model read the last three changes of tests. The scrub's test is as strict as before. `starved_nodes_still_pass_over_the_shards_that_have_no_news` is as strict for devices that are at home, but leaves out one that was stranded elsewhere, which needs a test of its own.
`idle_standbys_take_over_in_turn` is [slightly looser](test-counted-a-device-that-left-by-itself.md), since any ping excuses a device that left early. It should limit their number.
