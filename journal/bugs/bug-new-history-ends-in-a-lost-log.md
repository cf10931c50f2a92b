# A new device goes by an end of history that the store has lost

## How it showed

The device that completes a link notes where each conversation stands, and the new device takes all up to there for history. Writing a
test for [the corner that rests on a clock](../decisions/log-hashes.md#history-that-a-device-never-saw) found three forms that need no wrong clock. In each, the store
loses those places before the new device has looked at the conversation.

| Form | What happened |
|---|---|
| The history is long, and a page of key records comes before the heads. | The device waited for places that no longer exist, and never became current. A restore is enough. |
| After a rollback, the log grows past its old end. | The new messages in the old places were filed as history, and never announced. |
| A rollback loses the whole conversation, and it begins again later. | The same |

## The cause

The note named places, and not what was in them. The device noticed a loss only if the first thing that it ever saw of the log was a head below the noted place.

## The fix

The note now has the running hash at each of its heads, and the new device takes that as its first checkpoint. So the ordinary check for a
fork covers all three forms. For a head with no hash, the device compares every head that it is told, until it has seen the log reach the noted place.

## The tests

`a_new_device_that_reads_before_it_hears_that_its_history_is_lost_becomes_current` and `messages_in_the_places_of_history_that_a_new_device_never_saw_are_news`,
in the simulator. Both failed before the fix.

## What it cost

9 bytes in a link's note for each head. Notes from 0.2.0 are read as before. After such a rollback, the device shows what is left of that conversation as new.

## Heads that had no hash

The last two forms at first remained for three kinds of head, which now have hashes too.

| Head | Fix |
|---|---|
| Of a muted conversation, at a link or a rebuild | `Moved` gives its whole head. The device compares it when the conversation is next heard of, so it still fetches nothing before then, unless the store has lost data. |
| On a shard that was down during the link | The approver gives its own last checkpoint. |
| With no room for its hash in the note | The shortest conversations are left out until the rest fit with their hashes. All their messages are news. |

`messages_in_the_places_of_lost_history_are_news_in_a_conversation_that_was_muted` and `..._that_was_out_of_reach` failed before this, each with four messages never shown. A note now holds about a fifth fewer conversations.
A link that was approved under 0.2.0 has no hashes, so the forms remain for it, but [only for messages that older programs wrote](#a-restore-after-a-rollback-that-leaves-no-rung).

## History that was shown as new

If a rollback lost the place at which a device's history ends, and the device had not loaded that history, it showed what was left of that conversation as new. That could also come after later messages of the same
sender elsewhere. An independent model tester found it, on real processes, and counted 1,966 and 3,484 such messages in two runs.

**The fix.** The device that completes a link reads the last 256 entries of the 32 conversations that were written in last, and notes their checkpoints. These are *rungs*. When the new device finds a fork, it asks the store
about a sample of the rungs, and then about those between the last that stands and the first that doesn't. Its history ends at the highest that stands. That is exact, and uses no clock. A rung that stands is an entry from before the
link, so no news can be hidden. One wrong guess on the way: a checkpoint that the device has just heard as a head doesn't count as common, and after a rollback that head is often the very rung that is sought. So a rung counts even then.

`history_stays_history_on_a_device_whose_link_a_rollback_has_lost` and `a_device_that_first_connects_after_a_rollback_shows_just_what_was_written_since` both failed before it.
The outside check then ran on five real nodes with rollbacks, and no history was shown as new.

The first version broke another promise, and the simulator found it: the approver could say that it was current while such a page held a message that its conversation had not heard of. Each of those reads now makes it catch up.

**The cost.** A link makes up to 32 more reads, one after another, of at most 512 KiB each. Its note grows by 9 to 13 bytes a rung, so by up to about 100 KiB, and the new device keeps them. After a fork it asks two or three times instead of once.

## What is left: history that is shown as new

The old behaviour remains where no rung stands: if 256 or more entries of a conversation are lost, or a page's worth of bytes, and in the 33rd most recent conversation and beyond.
A recovered or rebuilt device has [no rungs](#rungs-for-every-new-device) until it has found where history ends, and none for a short conversation, which it reads at once instead.
`history_stays_history_although_a_rollback_has_lost_a_link_and_300_messages` shows the first.

**An earlier attempt.** The device was made to keep its line through a rollback, and to take an entry below it for history if the store had dated it no later than the head that the device first heard of. That test then passed, and five others
failed, each with new messages that were never shown. In three, the device had first heard of a head after the rollback, which a time in the note would mend. In the other two the nodes' clocks had gone back, as they do with a
snapshot of a machine. One is `a_device_whose_link_a_rollback_has_lost_misses_no_news_although_the_clocks_went_back`. A message that is never announced is worse than an old one that is, so the change was undone.

[Nothing but the times](../decisions/log-hashes.md#history-that-a-device-never-saw) tells a kept entry from one that was written anew. That is so below the lowest rung.

Two more ways were thought through, and not built. Going by the times only while the device's own clock vouches for the nodes' would pass both tests. But a machine that is put back has a slow clock only until it is corrected,
so the messages of those first moments would still be hidden. The exact way needs no clock: each new leader logs a random tag, the note names each shard's last few tags, and history ends where the last of them that survives does. That takes
a new command, a record of where each tag ends in each conversation, and a new question to the store. It is also not safe. Machines that are put back with their memory go on under the same tag,
so their new messages would lie in history, and be hidden. There, a run that forked at place 50 and one that forked at 70 differ in nothing that the device or the store still has, unless the device was given a hash for each place.
So any fix that hides nothing needs a rung for every entry that may be lost. More rungs only move the limit, and a rung for every entry is the history itself.

## Attempts to break the hashes of muted heads

A device was linked or rebuilt while a one-to-one conversation was muted. The cluster then lost nothing, was restored or was rolled back, with the device on or off, and with some or all of the conversation lost. One, five or
eight messages followed. In all 144 runs the device had shown each of them once, in order, when the block was lifted, and it gave no false warning
(`lifting_a_block_shows_a_new_device_all_that_was_written_since_it_drew_its_line` keeps 27). A device that was off during a restore fetched the muted messages before the block ended, which is the cost named above.

A home that 0.2.0 wrote blocked a contact and approved a link. The new device had the whole history after the block, and showed none of it as new. Such a home's own heads, which stand in for a shard that is down, were only checked by reading.

## Attempts to break it

An independent model tester found that the reads made `device approve` time out at a round trip of 300 ms, or at 1 Mbit/s. The reads were then given 1 s in all. The next section replaces that.

## Rungs for every new device

A model review set out to break that time limit, and tests in the simulator showed each of these.

| Form | What happened | Test |
|---|---|---|
| Each read takes 900 ms. | After a rollback, 30 of 32 conversations showed an old message as new. | `a_link_on_a_slow_line_ends_in_time_and_has_rungs_for_all_32_conversations` |
| 300 messages come between the heads and the read. | The page lay wholly above the head, so there were no rungs. | `a_link_has_rungs_for_a_conversation_that_grows_fast_while_it_is_approved` |
| A restore follows the rollback, before the device connects. | It took the restore's word that no place was used twice, and **hid** three new messages. | `a_new_device_shows_what_was_written_between_a_rollback_and_a_restore` |
| The conversation is muted. | It was not read, so it had no rungs. | `lifting_a_block_shows_a_new_device_all_that_was_written_since_it_drew_its_line`, which had excused that |
| The device was rebuilt or recovered. | It had no rungs. | `history_stays_history_on_a_rebuilt_or_recovered_device_whose_line_a_rollback_has_lost` |
| The copied disks hold a message's first attempt, and the cluster went on to save its second. An independent model tester found this one. | The first stood above every rung. | `a_message_in_flight_when_the_disks_were_copied_is_history_to_a_later_link` |

Most had one cause: rungs were taken from whole pages, which are slow to fetch and hold messages. A read can now ask for the rungs alone, about 5 KiB for 256, from a replica that is current.
So the approver asks for all 32 conversations at once, muted ones too, up to the head that it has noted, and there is no time limit. A recovered or rebuilt device asks the same for the conversations
that it won't have read soon, which are the muted ones and those whose history is split. Rungs count only if the last is the end of history, so those of a log that has forked meanwhile are dropped.

A rung also names its message, by 8 bytes of a hash of its device and id. One that the store has lost is history wherever it turns up again, as it is for a device that had loaded it. And while a rung stands,
history ends there after a restore too.

**The cost.** A rung takes about 18 bytes, so a link's note could grow by up to about 180 KiB, until it was bounded at about 20 KiB. An approval waits for the rungs' shards as it does for their heads. The protocol has one more filter and one more answer.

## A restore after a rollback that leaves no rung

A model review found that the third form above remained below the rungs, and the simulator showed it. A rollback lost 300 entries, 100 new messages took their places, and the cluster was then restored. A device that had been linked
before all that, and had not yet connected, filed all 100 as history. So did a rebuilt device, in a conversation that was muted.

Other devices go by the store's time there. But they took that time from the head with which a conversation was first *listed*, and for these two that head already lay above the new messages.
A link's note now has the time of its latest head, and a muted head's time is kept. `a_new_device_shows_what_was_written_between_a_deep_rollback_and_a_restore` and
`a_rebuilt_device_shows_what_was_muted_between_a_deep_rollback_and_a_restore` failed before that. It costs 6 bytes in a note. A link that 0.2.0 approved has no such time.

Such a link does have a date of another kind. Programs of 0.2.0 don't speak to nodes of 0.4.0, so its approver can have seen no entry in the new format. Those entries are now news wherever they lie, which needs no clock and no approver.
`a_link_with_no_time_shows_what_was_written_between_a_deep_rollback_and_a_restore` was an expected failure. Its approver is told no times, and is not a real 0.2.0.

What is left is a rollback before the upgrade, whose places older programs filled. No design closes that.
A note of 0.2.0 holds a label and each conversation's `seq`, and no date or hash. Take a second run with no rollback: the same 100 messages are written at the same times, a backup is taken,
200 more are written, the link is approved, and the backup is restored. The device gets the same note and the same log in both runs, but the 100 are news in the first and history in the second.

We had thought that a connected approver could tell, since it saw the rollback. But by the source of 0.2.0, an approval stores no time, and the heads that it fetches go into the note and nowhere else. So let the second run have the
rollback too, before the 100, and let the approver read just what it read in the first: the lost 300 and the 100. It approves after the 200 more, and stops before it has caught up with them. The backup copies the account's shard later than the conversation's, so it has the link if the first run's does.
The approver then holds the same in both runs, and so does the store. Whatever it would tell the new device is wrong in one of them.

**What is left is order.** A history of over 2,048 entries is split, and its end is read first. Of those 100 messages the last 64 were then shown before the rest
(`a_long_history_keeps_order_after_a_deep_rollback_and_a_restore`). We tried to do without the split whenever no rung stands. The order was then right, but after every plain restore that had lost 300 entries, the new device showed nothing
new until it had read the whole conversation, and `a_device_whose_link_a_restore_has_lost_shows_news_before_it_has_all_history` failed. That case is far more common, so the change was undone.
A further read, for the time of the last entry below the end of history, could tell the two apart, and is not built.

## The rungs made a link fail on a slow line

An independent model tester found that, with no time limit on the rungs, `device approve` never ended in time at 96 kbit/s, for an account with 32 busy conversations. It fetched 150 KB and had to send as much again.

A note now has at most 1,024 rungs, shared evenly among the conversations that can use them, and one that can't be read in three tries is left out. The new device asks for the rest when it joins, as a rebuilt one does.
A limit by measured speed was rejected, since the reads say nothing about the speed of sending.
`a_link_moves_little_however_busy_its_account_is` found a call of 151 KB before, and one of 26 KB after. `a_link_does_without_rungs_that_cannot_be_read` failed before too.

The cost is that, between the approval and the new device's first connection, an account with more than four busy conversations has fewer than 256 rungs in each, and at least 32.

## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.

Since 0.5.0, logs also [skip the lost places](../decisions/skipping-places.md), so those tests pass, and what is left needs a loss beyond that.
