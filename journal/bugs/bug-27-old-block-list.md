# Bug 27: `sync` judged messages by an old block list

**How it showed.** A laptop was away while the phone unblocked someone, who then wrote. No `sync` on the laptop ever
printed that message, and each exited 0. After a block, it printed the blocked account's message. Ordinary traffic was
enough, since read marks give the account's chat with itself a backlog.

**Cause.** `sync` prints while it catches up, and judged each message by the settings that it had so far. The most recent
chat is read first, so the message overtook the setting. What was passed over was never looked at again.

**Fix.** The client has a command, `ReadOwnChat`, that ends once the account's own chat has been read to its end. It asks
that chat's shard alone, and the scheduler reads that chat first.
Before the reader prints or passes over another account's message, that shard must have answered since the message came.
The push that tells of a block, or of its end, comes from another leader and can be late. If the shard does not answer,
the reader stops before that message, and `sync` exits 4.

**Options.**
- Printing nothing until the whole sync has ended would let any shard that is down hold back every chat.
- The first fix asked anew only before it passed a message over, and after 3 s without an answer it warned and went on.
  That kept messages flowing with one shard down, but it printed those of an account that had just been blocked. A line
  can't be taken back, and a wait can.
- Setting doubtful messages aside, and printing later ones, does not fit `--after`, whose position is one number.

**Tests.** `a_returning_device_judges_messages_by_the_latest_blocks` and
`a_message_is_not_passed_over_for_a_block_that_cannot_be_confirmed` in `crates/cli/tests/binary/reading.rs` failed before
the fix. Two tests at the end of `crates/sim/tests/chats/catching_up.rs` check the client's command.

`a_message_is_not_printed_while_a_new_block_may_be_out_of_reach` failed with the first fix.

**Cost.** A returning device prints nothing until its own chat is read. Each batch of messages costs a round trip. On a
busy machine, in a debug build, the median from a send to the line of `watch` went from 20 to 23 ms, and 20,000 messages
took 6.8 s before and 6.3 s after. While the own chat's shard is down, `sync` and `watch` print no message of another
account. That includes a `sync` with no network, which used to print what the device already held. `history` still shows
it.

**Blocks that wait for their turn.** The second fix caused a new bug. A device wrote in some chat and then made a setting,
as every read mark does. If that chat's shard was down, the setting waited for its hint on the other devices. So their own
chat never counted as read, and they printed no one's messages, which breaks P9. First sends were refused too. If the
wait was reported as `held`, they went by the old blocks instead.

Hints only order what is shown, and a setting is not shown. So `ReadOwnChat` now judges the entries that wait for a hint
by every other rule, and hands over the app's messages among them without accepting them. The app saves their blocks and
contacts in its index, where folding them again later changes nothing. Leaving the hints off settings would not have been
enough, since a setting also waits behind its device's notes to self. The cost is that each batch opens those entries
again, up to 16 MiB of them. Beyond that, the reader waits, or goes on once the wait is reported as `held`.

A reader also gave up as soon as its own chat held anything, before it had asked for the head or read its other devices'
blocks. It now reads to the end first.

`the_own_chat_is_read_though_it_waits_for_a_message_on_a_shard_that_is_down` in `catching_up.rs` tests the client, and
`a_block_that_waits_for_its_turn_counts_for_every_process_until_a_later_setting` the index. On five
nodes, with one unrelated shard down, `sync` printed nothing in 20 s before the change. After it, `sync` printed the
wanted message and not the blocked account's.

**A removed device** may never read a later block (P6), so it used to warn and go by those that it had. It now prints no
further message of another account, and `history` still has them.
`a_removed_device_prints_no_message_that_a_later_block_may_hide` replaces the test that was expected to fail.

**Blocks that can't be verified yet.** The own chat can hold back an entry that waits for the account's facts, a key, a removal's end or an
earlier entry. Once that was reported as `held`, the reader warned and went on, so it could print a blocked account's message. We had
argued that P9 forbids waiting. That is true only of the last cause. Facts come when the account's shard answers, the reader finishes
its own account's removals itself, and a key is waited for only 10 s. So the reader now waits for all of those, as it does for the own chat's shard.
`a_block_that_cannot_be_verified_yet_is_waited_for` and `a_block_by_a_device_whose_removal_is_unfinished_is_waited_for` in `catching_up.rs` failed before.
The cost is that others' messages wait while the account's shard is down and the own chat has an entry under an epoch that the device lacks.

The reader still goes on, with a warning, if the store answers and withholds an entry or a fact. Only a store that lies, or has lost data, does that.
No reader can do better. Take two runs that differ only in whether the withheld entry is a block of bob or a read mark. The device gets the same answers in both, so it acts alike.
P9 demands bob's message in the second, and so it is printed in the first. Nor would waiting protect anyone, since such a store can as well withhold the end of the log, which leaves no gap.
`a_message_that_the_store_withholds_from_the_own_chat_holds_back_no_other_sender` keeps that side,
and `limit_a_store_that_withholds_part_of_the_own_chat_cannot_hide_a_block` shows the other.

**`ready` too early.** A model review suspected that `watch` says `ready` while a message waits for the blocks, if another chat is held. It did: the reader
looked for a waiting message only after a sync that had ended well. It now does so after one that ends as held too. A running `watch` also counts as `offline`
while a message waits for the blocks. The test is `watch_is_not_ready_while_a_message_waits_for_the_blocks_and_another_chat_is_held` in `crates/app/src/stances/tests.rs`.

The page, like `history`, shows what the device holds. It hides a message, and closes its notification, when the block
arrives.

## A second source of the blocks

Waiting for the own chat's shard let that one shard hold back every sender, which breaks P9. Going by the blocks on the device would print the messages of someone who has just been blocked.
But the account's shard is told of each block, and of its end, before the command exits 0. So while the settings are out of reach, the reader asks that shard for its list, and goes by it.

Where the list differs from a setting that this device has not told it, or a thief has been removed since the last check, either may be the later word. The reader then stops at that sender, as before.
A block that is made while its device's own chat is held is told later, so this can miss it.

On six nodes, with two of that shard's replicas killed, 0.3.0 printed nothing. This version printed the wanted message, and not that of an account which another device had just blocked.
The first batch waits 3 s for the settings, and later ones 0.2 s. The test is `while_the_own_chat_is_away_messages_are_judged_by_the_blocks_at_the_accounts_shard`.

## Attempts to break it

The first fix fell to an outage, as above. With the second, one device blocked and unblocked an account 25 times while
that account wrote at once in a shared group. Another device's `watch` printed all 25 wanted messages and no other. On
five nodes with only the own chat's shard down, `watch` said `offline`, and printed the waiting message once the shard
was back. A suspended account's `sync` names that cause at once.

A second model review found the new bug above, and [a message that was never printed](bug-new-moved-message-never-printed.md).
It then tried `sync` and a first send on a new, a linked, a rebuilt and a recovered device, after another device had
removed itself, at a full quota, and after a suspension, a rollback and a restore. No wait outlasted its cause. A barred
device and a suspended account were told why. A thief's forged hints and keys in the own chat were only read about.

A third model review read the early reading of settings. `unblock` looked only in history for the standing under a block, so it could
drop a contact or a verification that still waited for its turn. It now counts those too. That was found by reading.
A fourth model review added `an_unblock_brings_back_a_standing_that_waits_for_its_turn`, which fails without the change. It runs the app on a model of the device.
