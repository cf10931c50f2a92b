# Bug 55: small calls caused work that no limit counted

## How it showed

One burst of 1,024 calls on one connection took gigabytes (`Secrets`), stopped others' reads for a minute (`Proof`), or
had their sends refused (`Register`). Forty guests stopped every node for a minute with refused changes to a journal that
had thousands of changes side by side. And 1,000 offers behind a sign-in that failed were all stored, where a guest may
make 100. Nothing bounded fences, key requests, or handshakes that offered the peers' protocol name.

## Causes

A call was counted once, whatever it led to, and the calls that a removal needs were not counted at all. Once forwarded,
a call ran even if its caller had gone. Calls behind an unanswered sign-in were charged to no one, and a guest's facts only
to its connection. A replay of a journal was taken to be linear, but each change lists all those that stood side by side
before it.

## The fix

| Form | Now | Test |
|---|---|---|
| Costly calls | Each key has lanes at a node (`crates/node/src/calls/lanes.rs`). At once it runs 4 calls for its own secrets, proposals or facts, 4 `Removal`, 16 `Proof`, 64 `Open`, `Check` or `Fence`, and registrations until 1,000 accounts are under way. The rest wait, and go with their connection. | `one_connection_has_few_costly_calls_running`, `one_connection_has_few_fences_running`, `a_key_has_no_more_running_by_connecting_again` |
| A sign-in that gives no rights | The calls behind it are charged to the guest's rate. | `the_calls_behind_a_sign_in_that_gives_no_rights_are_a_guests` |
| A guest's facts | Those that the store holds are left out. The author of the first new one must be a holder, and pays as if it had signed in. | `an_accounts_changes_have_one_rate_however_many_guests_bring_them`, `a_guest_that_repeats_a_public_fact_gets_nothing_into_the_log` |
| A wide journal | [Rule S2](../../docs/accounts.md#admission) bounds the changes that stand side by side, and those that one fact gathers. | `a_thief_that_widens_the_journal_as_far_as_it_may_blocks_no_removal_or_recovery`, `a_fact_cannot_gather_more_branches_than_the_journal_may_have` |
| Key requests | A device keeps none for a key that can't exist, and answers repeats ever more slowly. | `a_strangers_requests_for_keys_that_do_not_exist_are_not_kept`, `a_member_that_asks_for_a_key_without_pause_gets_few_answers` |
| Handshakes | Those who claim to be peers or operators take turns, one at a time, in a line of their own. | `those_who_claim_to_be_peers_or_operators_take_turns_apart_from_devices` |

Refusing past a limit for the whole node would have let one account have everyone refused, and a limit for the account
would have let a thief hold up its own removal. A wait behind the caller's own key does neither. The lanes are apart
so that calls to a shard that is down don't hold up the account's own.

A plain bound on width would let a thief reach it and have the owner's removal refused. So a removal may add one tip for
each holder that it puts out. A thief could raise the bound by linking and removing in turn, so a link must be within the
plain bound. Bounding only the journal's present tips fails too, since one fact can gather branches that were each closed at once.

## Attempts to break it

The first cases were run again on three real nodes, once each, in the dev profile on a busy machine. After the burst of `Secrets`, the
largest peak was 148 MiB. Beside the proofs, another account synced in 28 ms. Beside the registrations and the forty guests, no send
failed, and the guests cost a node 40 ms.

- The first lanes belonged to a connection. So a key had eight sets, and got a new one by hanging up.
- A call could wait in line for longer than a device waits for any answer, and the device then gave up a sound link. It is
  now refused after 10 s: `no_call_waits_in_line_for_as_long_as_a_device_waits_for_an_answer`.
- A rebuilt device asks for up to 128 cuts at once. In the narrow lane it made 162 calls for 40 past devices, and an existing
  test allows 160. A cut alone costs one read, so those calls now take the wide lane.
- A wrong guess: that 900 calls to a shard that is down would keep a sound shard's call in line. They fail at once
  (`calls_to_a_shard_that_is_down_do_not_keep_others_in_line`). A bot that reconnects with 24 MB to send lost nothing either.
- Before their bounds, a member's 60 key requests drew 60 answers, each charged to its author. A stranger's requests for
  groups that did not exist each kept a conversation loaded until the backlog was read.

A second model review found that [guests could spend a holder's own rate](bug-new-guests-spend-a-holders-rate.md). In the simulator, a bot sent to 1,100 groups at once with a node frozen, and all were
saved in 340 ms. After a kill, a lost cache or a rewind, its first send took under a second. A device that had joined after a backup gave back 440 facts as a guest in 12 s.
The lanes' release and the handshakes were only read.

A third model review tried rule S2 and the key requests, and both held.

- Three honest devices whose changes cross 128 times running are never refused: `honest_changes_that_keep_crossing_are_never_too_wide`.
- A journal of 288 tips comes back after a restore, and then takes a removal, a rotation and a link:
  `a_journal_of_any_width_comes_back_after_a_restore_and_can_be_changed`. It fails if the bound applies to facts that come back.
- In the simulator, a thief reached the bound and was removed, and a restore lost all of that:
  `a_thief_that_has_widened_the_journal_is_still_out_after_a_restore`.
- A wrong guess: that a request for a made-up epoch could hurry the answer to the next. The store takes a request only for the published epoch.
- A holder that had not heard of a key still answered a request that came through another conversation:
  `a_direct_request_is_answered_by_a_holder_that_has_yet_to_read_the_group`.

## Cost

A device with more such calls than a lane holds waits further round trips, and a guest's facts take one more. A third
answer to the same request for a key waits 15 s, and later ones longer. A device that has not yet heard of a key ignores a
request for it that comes through another conversation, and the asker repeats it. The store refuses journals wider than
any that honest devices make. One that was stored under 0.2.0 stays as slow to replay as it was.
