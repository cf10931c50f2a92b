# Model review of the protocol code

A model that had written none of it read `crypto`, `identity`, `wire`, `store`, `node` and the client's
`account/` and `chat/` against the promises, [the protocol](../../docs/conversations.md),
[the journal format](../../docs/accounts.md) and [the security page](../../docs/security.md). It also read the
backup path and the app's folding of settings and shares. It did not read the client's sessions, history
tables or storage, the word scanner, TLS, or encryption at rest. This is not an audit.

It found no fault in the primitives, contexts, nonces or the reducer. The serious findings were all at
seams: two rules that are each right, and wrong together. The simulator had passed over them because its
thief never writes entries by hand and its lying store has no accomplice account.

A [second review](#second-review) covers what changed after commit `6c1b559`, a [third](#third-review) the last fixes, a
[fourth](#fourth-review) what the others left unread, and a [fifth](#fifth-review) the device's changes since `6cc6501`.

## Found and fixed

"Shown" means that a test failed before the fix, or with the fix taken out.

| Who could do what | Cause | Fix | Shown |
|---|---|---|---|
| Any member could stop its group for good, with an honest store. | Contacts get facts only up to the last settled state, but the store took a key record or a leaving that named a later epoch. Everyone waited for that fact, the admin too. | The store denies an epoch that contacts can't fetch. | `a_member_cannot_stall_a_group_by_naming_an_epoch_that_no_one_can_fetch` |
| A removed device and the store could read what was sent by someone who knew of the removal. | The removed device put the victim out of the group. Any stranger could then "add" the victim, since a joiner trusts its record. | A rejoining needs a leaving or removal that counts. | `a_removed_device_cannot_put_someone_out_for_a_stranger_to_invite_back` |
| The store and any account could seat a stranger. | A claimed restore made every member a joiner again. This went round the fix above. | A device remembers its first record and the admins across a restore. | `a_store_that_claims_a_restore_cannot_put_a_stranger_in_a_group` |
| A removed device and the store could have forgeries shown on a new device. | Chains were kept by device. The same key, enrolled in a second account, vouched for old history. | A chain belongs to one account. | `a_removed_device_cannot_vouch_for_its_forgeries_from_another_account` |
| Under `revoke 2`, a thief could hold off its own removal. | It could withdraw the proposal, or bring it first and then crowd it out. | The target can do neither. | `a_thief_can_neither_withdraw_nor_crowd_out_the_proposal_that_removes_it` |
| A stranger could receive a message meant for a group. | Of `Family` and the stranger's `family`, the exact letter case won. | Two matches are an error. | Tested after the fix |
| A sender could make each replica read 256 entries for one append. | Ids were folded by XOR, so collisions were free. | A hash, and at most six alike. | Tested after the fix |
| An account could keep its contacts from fetching its facts. | A fact could have enough parents to overfill a frame. | Facts are at most 64 KiB. | The missing limit only |
| After a restore, a contact could take the claim to someone's new recovery key. | The claim came before the check of the fact's account. | It comes after. | `a_recovery_key_cannot_be_claimed_for_another_account` |
| A sign-up that stopped halfway kept its name and invitation for good. | Claims were never released. | See below. | `a_name_whose_sign_up_never_finished_is_free_and_that_sign_up_never_will` |
| A connection could take the answer to its earlier sign-in as another account's. | A pushed removal let a second sign-in start while the first was open. It needs a stale replica to gain anything. | One sign-in at a time, and checks name the account. | No |
| Any account could pass the node's limits on load. | Every submission, proposal and fetch of facts was exempt, for the sake of removals. Hints were not counted in the ring of changes. | Submissions and proposals are exempt at 20 a second for each connection; only one's own facts are. | No |
| Whoever sealed junk could block each repair with more junk, and any member could rename a group for new devices. | Members stood down for any answer. The latest record's title counted. | Not for the sealer's answer. The first title counts. | No |

For abandoned claims, a lease was the first idea. It fails when the step that makes a claim permanent is
lost: a live account would lose its name. So the newcomer asks the old claimant's shard to abandon that
account. That shard either holds the account or will never create it, and no clock is involved.

## Left as they are

All but the last two are on the security page.

- **Offers can be flooded out.** Refusing when full, or sparing young offers, lets a slower flood stop all
  linking. Eviction needs 4,096 offers at one shard while a person types the code.
- **One account can load its shard.** `apply` replays a long branching journal, checks the signatures of
  every waiting proposal at each fact, and visits all of an account's conversations at a rotation. One
  `Register` can cause 1,000 commands. None of this was measured.
- **A lost removal whose author is gone** can't be given back to a restored store, since no one else has
  its seals. The way out that the security page gives follows from the code, and was not tried.
- **A lying store has more room than the design said:** with a new or rebuilt device, with a former member
  of a group, and by rolling a roster back. The first was since [narrowed](../decisions/first-sight-of-a-group.md).
- **A fence on an unknown conversation leaves a row.** It has to: the fenced entry may be the one that
  founds it. It costs less than founding one, which any member may do.
- **While a group's first record is unverified, its stated roster is listed.** Nothing is sealed to it.

## The backup is one cut

Every core has stopped before any is asked to pin, and one that has thawed fails the attempt. So there is
an instant at which all pins held. A shard comes from a leader that has applied an entry of its own term,
with a majority in that term, so no answer given before that instant is missing. One shard acts on another
only after such an answer. The test checks each person's messages; no test checks the cut across shards.

## Tests that their authors changed

| Change | Verdict |
|---|---|
| No secrecy is expected of what a thief's device sends, or against its unsaved copies. | Right: it could hand over the text. Saved entries and confirmed removals are still checked. |
| With a lying store, a device that lost its cache may show a message again. | Right: it has no memory. The check stands with an honest store. |
| A placeholder is allowed where a thief spoiled the epoch and no one can repair it. | Narrow, and a real limit of P5, now stated with the promises. |
| Devices sync before the store offers forgeries. | Right only because a lying store can keep a device from the facts anyway. Now stated. |
| Recovery happens inside the 30 s for agreement. | Stricter than before. |
| Replication's stories scrub every 4 s. | Right: hidden damage and a lost disk are two faults. The default is weekly, so in service that window is a week. |
| Two tests that must fail accept a stale read as well as differing replicas. | Right: both are the loss of a committed command, and no other panic is accepted. |
| The race sends more messages over longer delays. | Right: only the precondition was affected. But its thief lacked the crossing add's epoch, which is sealed to it. It has that now. |
| The crossing test counts facts, not opened epochs. | Right: the count shows only that the changes crossed. Other tests check that every used epoch opens. |
| Ids in the store's window test no longer share a fingerprint. | Changed by this review. A new test compares colliding ids in full. |

All 19 crossed changes and 19 faults in [the promises](../../docs/promises.md) have a test. Full disks on a
majority had none that reached the user's error; it has now. Two are covered in part: no test upgrades a
device to read a kept placeholder, and none measures memory during a reconnect storm.

## Second review

Another model, which had written none of the code, read the product's changes from `6c1b559` to `5d0d0ab`.
It is not an audit either.

| How | What |
|---|---|
| Whole files | The client's ledger, putting back, verifying, line of admins, repair, key records, generations, cuts, composing, intake, accepting, fetching, order and boundary; packed volumes; the store's offers, admission and line of admins; a node's allowances, room, turns, pages and clocks |
| Changes only | The client's `account/` and outbox, `identity`, `wire`, and the rest of `store` and `node`; the app's giving back and marking as shown |
| In part | The client's sessions and settling |
| Not read | The page, the command line, the rest of the app, the lab, the fuzz targets, and tests other than those it added to |

### Found and fixed

Each test failed before its fix, which is `b17b058`.

| Who could do what | Cause | Fix | Test |
|---|---|---|---|
| The store and someone removed from a group could get its next key, and so read members who knew of the removal. A removed device could do the same. | Neither the commitment nor a seal said which roster a key was for. They copied both into a record of their own, for one member. That member opened the real key, then repaired it for them or linked to it. The flaw was as old as K3, and the first review missed it. | The commitment is keyed over the roster. | `someone_removed_from_a_group_cannot_borrow_its_next_key_for_a_record_of_their_own`, which plays the removed member only |
| After a restore, the store and an admin's removed device could have a member send to someone whom it saw go. | An answer changes no member, so it waited for no cut. | An out device's answer does not count, and the question is put again. | `an_admins_removed_device_cannot_make_a_member_forget_who_went` |
| The same, by another way. | The device added that person before the restore. The restore rightly dropped the add, but the add had overwritten the going. | A line keeps the going before it. | The same test |
| With an honest store, a member could leave and be added again by the admin's device at the next restore, months later. | Its leaving claimed a date before its joining, so the joining looked like a lost change. | At a group's first restore, whoever is no member has gone. | `a_leaving_that_is_dated_back_earns_no_return_at_the_next_restore` |

Binding the seal to the roster would not have been enough: a key also arrives by a link or a repair, and the
commitment is the one check that all three pass. Old records must still open, so both forms are accepted. That
is no downgrade, since the old form of a new key can't be computed without the key. A key that version 0.1 made
stays open to the trick.

The first fix for the leaving was wrong. It dated a leaving no earlier than the joining before it in the log.
Seed 31 of the `restores` stories then failed: one of a person's two devices repeated a lost leaving just after
the admin had really added them again. That leaving is rightly the older, and nothing in the log tells it from
a lie. So in a group that has been through a restore, a leaving that is dated back still has its author added
again, but at once and for all to see.

### Left as they are

- **Someone who had gone is a member again until the going is repeated,** with a member's powers. An admin can
  add accounts, or answer that it has itself returned. A witness can't tell that from a true return that it slept
  through. The security page promised that witnesses would send nothing, and now says this. By reading only.
- **A guest can get facts into a shard's log,** by putting a holder's public fact first in the batch. The shard
  refuses them under S1, and the guest's rate limits the cost.
- **A stranger's key requests for made-up groups** each leave an empty roster in memory until the device
  restarts, and its made-up repairs each leave a seal in the cache. It can fill a cache with messages anyway.
- **A member whose name never comes,** as when a restore lost the account, adds 2 s to every `sync` and `chats`.

### Checked, and sound

| Question | Answer |
|---|---|
| Do batched and single checks of a fact agree (P3)? | Yes. Both end in the same checks of form, and the [library's two equations](model-review-libraries.md#second-review) are the same. |
| Can a volume differ from its segments? | No way was found. It is written with them, only over records that never change, and a short or backward one is refused as damage. |
| Can a repair in a one-to-one conversation reach the wrong account? | No. The holder checks the generation's own roster and D3, whatever the request claims. |
| Can a stranger forge a line of admins? | No. A past member whose seniors have all left can, which the security page had put too narrowly. |
| Do old offers, and old commands to leave one, still decode? | Yes. The stamp has the expiry's place, and a command's trailing bytes are ignored. |

## Third review

A model that had written none of it read the changes to `crates` from `75b85a5` to `a73d541`, with the code around
them. It built and ran nothing, so no finding has a test, and none was fixed in this review. It is not an audit.

| Finding | Cause | A possible fix |
|---|---|---|
| One false `Proof` can go on holding back a removed device's messages, and a send that waits for them, after the node stops lying. | A step past the first is remembered even if its cut names an epoch that no one has, which a node can sign with a key of its own. Its author stays unknown, and only a dead end forgets steps, so no node is asked again. A restart clears it. | Forget the steps when an author is unknown, too. |
| After a relapse, a new message can be filed as history: it is stored, but reaches neither `watch` nor a bot. The loss must reach back before where the reader began that sender's chain. | `Overtaken` takes ids to rise, but a send under a caller's key has a hash for its id. One such id is above nearly all ordinary ones. For the same reason, a skipped message with such an id can still show late. | Don't take a hashed id as the highest. |
| In an upgrade of one node at a time, an older node can lose a newer one's first frame, with the presence and follow requests in it. How long that delays pushes was not traced. | `VotedClock` is a new message under the same version, and a frame that does not parse is dropped whole. | Send it in a frame of its own. |
| With fewer than three nodes up, a vote on the time never ends. If it was wrong, or the steady clock stood still, setting the clocks right does not mend the dates. | The last vote runs on with no limit, and a restarted node borrows it. It affects only displayed times. | Start a third node, or stop both together. |

The first was then fixed in that way, without a test of its own. The other three were fixed later, each with a test: see
[history after a relapse](../decisions/groups-after-a-restore.md#history-that-came-back-as-news) and [the clocks](../decisions/clocks.md#with-too-few-peers-for-a-vote).

The protocol page lacked the new rules for history after a restore, and now has them. No panic, lost stored message, unbounded
loop or gain for a removed device was found. Remembered steps stop at 16,384 and a walk through them at 4,096. The index of
cleared rosters doubts every roster that the old walk did.

### Two measurements

| Change | Verdict |
|---|---|
| `surge.toml` in place of `overload.toml` | Fair. It has the ramp's population and twice its rate, counts a send when it is saved, and the missed recovery is reported. But 108% shows that the ramp understates the most: the long surge's 41,400 is 85% of 48,900, and 79% of an earlier build's 52,100. |
| Bystanders in a reconnect storm | A fair reading of "other people", and everyone's figure is given beside it. But the return lasts 1 s of a 25 s phase, and [that second](../measurements/reconnect-storm.md) was up to three times calm. The published 1.35 times also rests on a noisy calm of 49 ms; quieter runs gave 1.4 to 1.8. So the goal is met over the phase, not during the return. |

## Fourth review

A model that had written none of it read what the first three left, at `6cc6501`, against the protocol, security, app, commands
and client pages. That is the client's sessions (but not `overload.rs`), settling, history and storage, the word scanner, encryption at rest, and all of
`app`, the page and the command line but its demo and stage. It is not an audit.

It found no wrong answer in the sessions, settling, the tables or the scanner. Nearly every finding was in the last step, where
a right answer from the client library is put to a person. The simulator stops below that layer.

### Found and fixed

Each test failed before its fix.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| Someone could keep two shares of a set that needs three. | A repeated `signup` printed the first attempt's shares with the second's `--recovery`. | The same secret is split again (`0451e1e`). | `a_repeated_sign_up_gives_the_quorum_that_it_asks_for` |
| The page said "Removal confirmed" on a device that had removed itself. | It took `removing: false` for a confirmation, which a device that is out or behind also reports. | It must be a member, and current (`d94330b`). | The browser's, for a device that is out and for one that is behind |
| SIGINT cost `sync` the line that it was writing. | Only `watch` caught signals. | Both stop between parts (`8cedf01`, as all below). | `a_sync_that_is_asked_to_stop_loses_no_line` |
| SIGTERM did not stop a `watch` behind a stalled reader. | Its wait for room had no end. | It ends within 200 ms of a signal. | `a_reader_that_has_stalled_does_not_keep_a_command_from_stopping` |
| The first digits of an id could delete another message. | One matcher took either end of any id, and the search had already narrowed the messages by their last byte. | Each kind of id has one end. | `the_start_of_an_id_which_messages_share_names_none_of_them` |
| A thief labelled with the start of a good device's id had that one removed in its place. | The id won over the label. | Two matches are an error. | `a_device_that_is_named_like_anothers_id_gets_neither_removed` |
| `contact remove` and `safety --verify` ended a block. | Blocked is one of four standings, and each command set its own. | They leave it. | `only_accepting_adding_or_unblocking_ends_a_block` |
| A share entrusted to one's own name was open to one's own devices. | No check. | It is refused. | `a_friend_keeps_a_share_across_devices_and_its_owner_cannot_read_it_back` |
| Search missed `ΟΔΌΣ` in `οδόστρωμα`, and `STRASSE` in `straße`. | Lower case depends on a letter's place. | It compares capitals. | `search_finds_letters_whose_case_depends_on_their_place` |

The first fix for `sync` only caught the signal. Its test then hung: the stop was looked at once in 512 messages, so the first
`sync` printed the whole backlog and left none for the second.

### Found by reading, and fixed afterwards

Each was reproduced by its test first.

| What went wrong | Fix | Not chosen | Test |
|---|---|---|---|
| The page could call a send refused behind a suspended owner of the home. The page's process had called it unconfirmed, but the device had not, so `unsettled` lacked it while it could still be saved. | That process keeps waiting for the answer, and lists the send until it comes. | Listing every queued send, which would call sends unconfirmed that no one was told of. | The browser's, for a suspended owner |
| A `settled` event was taken before it was printed, so a closed pipe or a kill lost it. | It is read, printed, and then forgotten, under a lock that keeps other readers from printing it too. | Taking it at the last moment, as for messages. That still loses one, and a repeated `settled` does no harm. | `the_end_of_an_unconfirmed_send_waits_for_a_reader_that_can_print_it` |
| `shares entrust` took any account's share, or a retired one. | One share can't give the recovery key, but it carries a digest of its set. The fact that brings in the key now has that digest in its encrypted note. | Asking for a quorum, which brings the shares together in order to part them. So a set made by 0.1 only gets a warning. | `only_a_share_that_is_in_force_for_this_account_can_be_entrusted` |
| Unblocking forgot a verified safety number. | Ending a block reads the account's settings again without the blocks. | A new field, which would make every device fold its whole index again. | `a_verified_safety_number_outlasts_a_block` |
| A removal resumed by id only, since labels name members. | A home remembers the labels that it typed until it has printed `confirmed`, for a day at most. If a newer member has the label too, that is an error. | Matching every former device's label: `device remove phone` would answer "confirmed" for last year's phone while the stolen one stayed. | `a_removal_resumes_by_its_label_until_it_is_confirmed` |

The first test then failed in about one run in five, and the guess was a signal that came late. It was another bug. If the owner was
suspended while the page's stream of news was reading, that stream ended with an error, and the page went with its unconfirmed
sends. The stream now says that the device is behind, and carries on. The test now provokes this every time.

One gap is left. A send that timed out behind a suspended owner gets no `settled` line if the owner then saves or refuses it in the
ordinary way, since the owner does not know that its answer came too late. `history` has the outcome, and so does the page.

### The tree

| Question | Answer |
|---|---|
| Do dependencies run one way? | Yes. Every crate's manifest follows the table in [the architecture](../../docs/architecture.md#crates). |
| Is a dependency unused? | No. Each is named in its crate's source. |
| Is there dead code? | No unused function was found. Five methods of `Client` have no caller here, and are its documented interface. |
| Are there duplicates? | The 40 strongest of 122 reported pairs are lists of fields or constants, signatures, and one short paging loop that the lab and the simulator each have. The app's `Status` repeats the client's fields, since it is a format that scripts rely on. |
| Do the pages hold? | Every relative link and named test exists, and every flag in 207 quoted commands is in that command's help. One journal entry named a commit that is not in the history. |
| Has each key decision a file? | Two had none: [shares as words](../decisions/shares-as-words.md) and [encryption at rest](../decisions/encryption-at-rest.md). |

The app's `lib.rs` also matched short ids, which now has a file of its own. The client's `account/own.rs` is the longest file, at
526 lines, and was left.

## Fifth review

A model that had written none of it read the changes to `client`, `crypto`, `app`, the page and the command line from `6cc6501`
to `956974e`, against the protocol, security, client and commands pages. It is not an audit. It found no lost message, no
weakened check and no leaked key.

### Found and fixed

| What went wrong | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| With a `watch` of `6cc6501` still running, a new `sync` failed after 10.7 s, having used 5.8 s of CPU. | Both builds have one version number, and the owner hung up on each command that it did not know. | The version is now 0.2.0, so the existing check names the old owner at once. Translating commands for it (`bc27b39`) worked, but was code for old programs alone. | `an_owner_of_the_first_release_is_named_and_not_followed` |
| A `sync` that was stopped behind a stalled reader exited 1, not 4. | The stop was taken for a closed pipe. | A stopped command has one exit code. | `a_reader_that_has_stalled_does_not_keep_a_command_from_stopping` |

`Entry::is_signed` had lost its last caller, and is gone.

### Left as they are

The first two were found by reading only.

- **Table 57 of `6cc6501` is no longer read.** If a device is upgraded after it started over, and before it has read its logs
  again, a message that it had skipped as history can show late. None is lost. Reading the table would bring back its
  [fault with keyed ids](#third-review).
- **A sender of `6cc6501` keeps its key after a relapse,** like one that has lost its cache. A reader that was still loading
  history can file its messages there.
- **Devices of `6cc6501` read a note with a share digest as empty,** so they show no label for a newer account's first device.

### Checked, and sound

| Question | Answer |
|---|---|
| Can a forged push ride in a run? | No way was found. A run counts only if every chain's end is signed, each earlier entry must have the hash that a later one names, and the verdict is tied to that very entry in memory. Nothing is stored or shown before it. |
| Do homes of `6cc6501` open whole? | Three that its binary wrote, with a rejoined group, a block and a keyed send, went on under the new one with nothing lost or repeated. New rows have tables of their own. |
| Are the changed tests as strict? | Yes. The pause tests follow the new pauses, and their check that removals always go moved to the session's tests. The torn-answer test now tears the very call that it held. The fixture test sends once more. The rest only moved helpers, and none was removed. |
| Do the tests that the promises name exist? | All of them. |
| Are there duplicates? | The ten reported pairs are alike in shape only, and none was merged. |
| Does the simulator agree? | 2,000 seeds each of `devices`, `liar` and `restores` pass at `956974e`, from seed 700,000. |

## Sixth review

A further model read these parts of the changes from `1ff6275` to `a2bc0c8`, and found no fault in them. It only read; it wrote no attack.
It skimmed the proofs that look ahead and the scheduler, and did not read the rules for titles or `rustls`.

| Question | Answer |
|---|---|
| Does anything need the order of one link? | A bulk frame can be late, never early, so markers and fences still come first. Only parts of copies, repairs and long pages go that way. Each is matched to its copy, damage or call, and pages were already read on other threads. The two connections are paired by a random number, so twins cannot mix. |
| Can a shard miss a bar? | Every change of bars makes a later standing. A shard that registers gets the bars with its answer, and is in the outbox from then on. A saved entry is recognised before the bar is checked. |
| Can a leaving be used twice? | Not a `LeaveAt`: the store demands the current generation, and devices drop an earlier one. A `Leave` of 0.2.0 still names none. |
| Do ranks keep their order? | A rank is above all that the home remembers or reads back, and at least the clock. |
| Do commands of 0.2.0 give the same state? | Yes. They have no bars, `Told` writes nothing for an account with no dispute, and the new running hash skips them. `LeaveAt` is the last variant. The other reshaped values are new since 0.2.0. |
