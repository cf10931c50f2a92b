# Model review of the tests behind the promises

A model that had written none of them read every test in the tables of crossed changes and of faults in
[the promises](../../docs/promises.md), against its row.

| Test | Finding | Now |
|---|---|---|
| Members that settle at once | It passed whether or not two rotations met. | It counts them. |
| Reconnect storm | It looked only at sign-ins in the first second, and at no messages or memory. | A new test, below. |
| Unknown content | Nothing showed that a placeholder could be read later. | The kept envelope is renumbered to a known version, and reads as text with every node down. The app's index is folded anew only when a release changes its prefix; no test covers that. |

The others check what their rows say.

In the storm, 200 simulated devices keep sending through two minutes with no node. Each tries to connect
12 times a minute, and at most 12 of them try in any 100 ms. The heap grows by 16 bytes a device during
the outage. Its peak on return is 20 KB a device above the calm level, nodes and simulator included. The
real nodes' socket buffers are not part of that.

## The store's id window

An earlier review changed the window test, whose 256 ids had shared one fingerprint, when it limited such
ids to six. The change is right: the old ids can no longer be saved, by design. The window's edges are
checked as before, and the new test repeats each of six colliding ids. It fails when ids are not compared
in full. It was looser in two ways, both now closed: it compared only the place in a repeat's answer, and
did not check that the refused seventh id left nothing behind.

## A test that passed by its seed
`a_removed_device_cannot_vouch_for_its_forgeries_from_another_account` began to fail after an unrelated
change, and on the code before that it showed the forged text in 12 seeds of 24. The first guess was a broken P7.
In those seeds the victim's gateway had answered from its shared copy of the facts, up to 500 ms old and without
the removal, while the test hid the cut. That is a store that forges and also withholds the removal, which
`docs/security.md` lists as a limit. The test now waits out the copy and runs four seeds. Forty pass, and it still
fails when the check that it is about is taken out. A second model read the change and accepted it.

## Two more changes to the simulator's checks
Each was read by a model that had not written it.

| Change | Verdict |
|---|---|
| `76ed7b1`: the check for gaps in a log allows the jump that a restore leaves | As strict. It allows one exact place, and only in the stories that begin with a restore. |
| `b17b058`: the thief matches keys to the new commitments | As strict. It tries every key that it finds against every roster that was ever stored. |

## Two scripts that depended on the order of calls
A model that had not written `38dc3b0` read it. One script now tears the very answer that it held back, which is what it meant to
do. The other syncs before it compares two devices, and still demands one grant. Both are as strict.

## The last changes before 0.2.0
Another model read the tests that had changed after `54c8ed6`. The black-box check was no softer. Two others were, and both were tightened.

| Test | How it had softened | Now |
|---|---|---|
| `a_link_ends_with_one_grant_whichever_answer_is_lost` | It allowed 33 s for every lost answer, and then asked for a status, which itself syncs. | It waits only while the device's local status is not current, and 30 s at most. |
| `only_lasting_load_lengthens_the_round` | A new step made the rate decay from 3,000 a second, not 100,000. | The steps are in the old order. |

No test would notice if the node's driver stopped telling the beat how long it had worked. Only the benchmark would.

## The tests that changed after 0.2.0
A model that had written none of the changes read each removed or altered assertion, limit and story, up to `42aac9d`. Two tests had softened. Both were
tightened, and pass with no change to the product.

| Test | What changed | Verdict |
|---|---|---|
| `a_false_roster_does_not_follow_true_history_even_at_first_sight` | It now demands that the device is not fooled, but had dropped its look at history. | **Tightened.** It again checks that nothing of the removed device shows. |
| `a_forged_leaving_that_came_with_the_first_sight_is_of_no_use_later` | It ignored how its sync ended. | **Tightened.** The sync must end with `Held`. |
| The withheld message in `receiving`, and the voucher in `collusion` | They read with `texts_while_holding`. | Stricter. The texts are the same, and the sync must end with `Held`. |
| The tests in which the store lies | Pushes carry no running hash, and a false restore also fakes a fork. | As strict. Otherwise the hash would stop the lie before it met the guard that each test is about. |
| `two_old_disks_wait_for_an_operator_and_then_recover_from_the_third` | It stops the load, and calls the operator. | It follows [the rule for old disks](../../docs/deploying.md). The two may hold commands that the third lacks. It also demands that no shard serves before then. |
| `two_stale_replicas_are_no_majority`, `trusting_an_old_disk_loses_commands` | The first needs no operator, and the second names the node that is gone. | Stricter, and the same. |
| The two tests that the checker notices lost writes | They reboot, where they killed. | As strict. A machine that stays up now knows that its disk went back. |
| The replica's chaos, and the simulator's `cluster` stories | They call the operator at the end. | Only where a disk forgot and machines may also have rebooted, as the manual says. Every saved command must still be there. Those stories no longer show that a cluster mends unaided; the others do. |
| The simulator's last step | It uses the shares if a device is still barred. | It follows the wait of three days. It would hide a bar that should have ended, which the `thieves` stories and tests look for. |
| The simulator's order across conversations | It now holds across a device's restarts. | Stricter. |
| D3 in the identity reference | It allows a second kind of epoch. | It follows [the format](../../docs/accounts.md), and is still worked out from sets, apart from the product. The old rule still decides which epoch is published. |
| `a_cut_that_a_node_made_up…`, `a_lost_removal_whose_author_is_gone…`, `a_member_cannot_stall…` | They wait three days, or set a policy of one signature. | As strict. Only the set-up changed, since a second lone removal now waits. |
| `a_lost_recovery_stands…`, `a_lost_removal_that_no_member_holds_is_made_again` | The contact is down during the restore. | As strict, and the contact needs no rebuilding. One that is up gives the facts back, and a new test has that story and the check that it holds its send. |
| `a_backup_is_one_cut…` | A second device signs the later removal. | As strict. It also demands that the removal waited. |
| `a_first_send_waits_for_no_backlog…` | The device is stopped, where it crashed, and has 100 ms, where it had 600. | It follows [the promises](../../docs/promises.md): after a crash the send waits, which `homes` tests. |
| Two set-ups in `order` | One lets 200 ms pass, and in one the member wrote first. | As strict. The first still fails if its round never comes. The second is undone, since a stranger may now start that many groups. |
| Two browser tests, now in `outage.test.js` | A text waits, and may no longer end as refused. | Stricter: each must be saved once, and in order. The page's own list of unsettled sends is no longer read. |
| The browser's self-removal, and `a_device_can_remove_itself…` | They accept "Done". | It follows [the client's manual](../../docs/client.md). "Confirmed" is still forbidden. |
| Fixture 1, and the test of a cache without ledgers | Deleted. | Version 0.1 was never released. A fixture by 0.2.0 is new, and old homes must now also sync and send. |
| The lab's removals | Other devices sign one that is pending. | As strict after the confirmation, which it still demands. It would not notice a first removal that waits wrongly; the account tests would. |
| `bad_frames_are_named…` | Its malformed frame has today's version. | The same test. |

The same review changed the lab's checker, for [a false outsider](../decisions/current-means-shown.md). That is looser in one case: where a joining and a leaving overlap and one was tried
again, later messages may go either way until the next change.

## The last changes before 0.3.0
A further model read the changes from `42aac9d` to `6cb7cf4`, and some earlier ones that only their authors had seen. It tightened six tests or judgements, and restored one set-up.
None needed a change to the product.

| Test | What changed | Verdict |
|---|---|---|
| `a_thief_on_a_standby_connection…` | Its successor never has a lapsed session. | **Tightened.** `a_thief_who_signed_in_on_a_stale_answer…` is new, and fails without the role check on an append. The thief's first send is saved, as [the security page](../../docs/security.md) allows. |
| `shards_whose_leader_only_the_operator_misses…` | It passed if the node was demoted, and so led nothing. | **Tightened.** It then starts another cluster, five at most, and passes only once the node has led its share. |
| `a_link_ends_with_one_grant…` | It again waited 27 s after every lost answer. | **Tightened.** Both devices must also have the same state and key as soon as she says that she is current. The wait stays, since she may give up on the link later. |
| `a_message_that_was_sealed_before_a_restore…` | It looked at the hints, and no longer at what the reader shows. | **Tightened.** The old test is back beside the new. |
| `a_removal_that_comes_back_after_its_cut_was_lost…` | It lost its two orders of giving back. | **Tightened.** They are back, as `a_lost_removal_holds_whether…`. |
| The check's `ready` and `online` while held | The excuse also covered a `sync` that exited 0 under an earlier hold. | **Tightened,** with a planted fault. For those two events it is looser: the manual was changed to fit the product. |
| `a_backup_is_one_cut…` | The member wrote first, to get past the limit of 20 groups. | **Undone,** since the limit is 100. |
| The other tests of that limit | They count to 100. | As strict. They still demand the exact number. |
| The check's dead backup | Its 8 s begin again when all nodes restart. | Looser. It accepts a known weakness that the manual now states: `behind` for 8 s more. |
| The check's removed devices, health checks, exit 1 and `shares replace` | They follow the manual. | As strict. Each excuse is narrow, and the health checks are asked more. |
| The lab's order of joinings and leavings | They are ordered by real time. | Right, and looser only after an overlap with a retry, where either order is possible. The user's devices must still agree. The outsider that prompted it is still not explained by a record. |
| The lab's excuses around a restore | `49e9fe1` narrowed them, and `5c13d37` gave part back after a failure. | Stricter than before both. But a device that was connected at the loss may show a lost or refused message at any later time. That the three late ones had been held is a guess. |
| Chaos's length of log | Even seeds no longer keep 1 MiB. | An easier workload, though the same as in 0.2.0. Only the simulators now force copies by a short log. A node still accepts so small a `retain_log_bytes`, with which a backup copied shards 586 times. |
| `a_device_that_was_current_says_when_facts_do_not_come` | It first lets 5 s pass. | As strict. Without them the device moves to its home node, reports that, and never claims to be current. |
| `cuts_go_on_without_a_shard…` | It picks names on the lost shard. | Stricter, since more newcomers are checked. |
| The tests in which the store lies | They alter or empty the backlog too. | As strict for pages. Only the seeded liar puts false entries into a backlog; no scripted forgery comes that way. |
| Two stories in `forks` | The senders go back with the store, or are stopped. | As strict. The same order is demanded. |
| `round_trips`, the snapshots' test, and the simulator's narrow links | Four trips, not five; both ends in turn; a mended link delivers its queue at once. | Stricter twice. The last is a fair mend of the model, whose fault lasted half a minute past its heal. It loses and reorders nothing. |

## Up to the freeze
A further model read the tests that changed from `1ff6275` to `a2bc0c8`, and two earlier changes. It removed six guards to see their tests fail. One was noticed by no test of the store.

| Test | What changed | Verdict |
|---|---|---|
| The store's commands of 0.2.0 | `SetStandings` gained a field, and the tests wrote it into old commands too. | **Tightened.** All 56 passed without the reader for the old shape. Now one fails. |
| `each_of_two_voters_has_all…` | It judges only seeds that stage the removal, and demands 12 of 16. | As strict. Without its guard it fails at seed 0, with 433 of 485 commands. |
| The two in `between_restores` | They rewind by a fork. | As strict. Both fail if a late answer is not noted. |
| Two tests of hints | One counts calls again, and one writes in turn. | Stricter. They fail if a passed hint needs a call, and if only 64 messages are remembered. |
| The archive's tests | They build real increments. | Stricter. One fails if `verify` skips the earlier files. |
| The lab's links | Two signatures may leave one pending. | Looser, as the product is. It trusts the device's list of who has no vote, which a test in `thieves` pins. |
| Chaos's twins | One that knows only retired nodes must say so, and need not exit. | Looser, and right, since no node hears of it. The harness decides which twin that is. |
| The lab's leavings, and the wait before retiring two nodes | A refusal counts only in a settled group; the set-up waits longer. | Stricter, and the same. |
| The simulator's read after agreement | It may wait out P4's 30 s. | Looser than one try, which was never promised. Every node is now asked. |
| The check's groups | It counts to 100. | As strict. It demands exactly 100 of 102. |
| The four checks of order | They share one rule. | The same, and the sleepers' now also checks within a conversation. |
| Scripts that send by title | A title that the script made stands for its id. | They no longer test titles. The tests in `groups` do. |
| The overload controls | Their 14 tests became the scheduler's 13. | Compared by name only, but for history's budget. That may take 7 s to recover, where it had 1 to 4. It follows a measured change. |
