# A restore dropped a pending removal and its bars

## How it showed
An independent model tester found it, on real processes. One of three devices removed the other two, and was told that they were barred. The cluster was then restored from an earlier backup.
The stolen device read and sent again, and the owner's device neither said so nor asked again. A backup that followed did not help, if the nodes died right after the answer.

## The cause
A pending removal is a vote, which only the store held. It is no fact, so no device gave it back. And "pending", unlike "confirmed", did not wait for a backup that follows.

## The fix
The device keeps each target in its vault, with the last era in which the cluster had the vote. It compares that with the pending removals when it signs in, hears of a vote, or syncs.
A vote that is missing in the same era has ended, and is forgotten. One that is missing in another era is asked for again, with a warning, unless the target is out or the device is outvoted.
A decline forgets the target before it is sent. A barred device repeats its answer too, or else a thief's request would come back uncontested.

"Pending" now also waits until a backup that follows has the account's shard, from which a restore tells the other shards their bars. If that backup has stopped, the device warns.

## The tests
They are in the simulator's `account/lost_votes.rs`. `a_device_asks_again_for_a_removal_that_a_restore_has_lost`, `a_backup_that_follows_has_a_bar_once_it_is_reported` and
`a_pending_removal_says_that_the_backup_has_stopped` each failed before the fix. Two others show that a declined or outvoted request does not come back.

## What it cost
One more row in the vault. A pending removal that bars its targets takes one more request, and waits for a following backup as a confirmed one does. While a device has a vote, each sync asks for the pending removals once more.

## Ballots
That fix left the targets free while the device that asked was away, if it was out or barred first, and after a rollback. Asking again for any missing vote had failed: a home that was put back to a copy then barred devices whose removal it had declined.
[Ballots](../decisions/ballots.md) have replaced the notes in the vault, and close all four.

## What remains
If every device that saw the vote is away, nothing holds it (`a_bar_outlasts_a_restore_while_all_who_saw_it_are_away`).

## A vote whose answer never came
Such a vote is on no ballot until its device connects again, though its command ended as unconfirmed. We first had the device note each vote before it left.
That mended the test, but a removal that had failed for certain then took effect after a restore (`a_removal_that_failed_for_certain_is_not_asked_for_after_a_restore`). [A ballot that goes ahead](../decisions/ballots.md#what-failed) was taken out too.

The device can't tell a lost vote from one that never arrived, but it need not. "Unconfirmed" allows both, so asking again is right in both. The note is now made when the command *ends* that way, and holds the era and the number of the device's ballot.
The next list of votes ends it. In the same era that list is the truth. In another, the device votes again, unless a later ballot has had its say. A command that is killed before it ends has promised nothing, and leaves no note.

`a_device_asks_again_for_a_lost_removal_whose_answer_never_came` was expected to fail until then. `an_unconfirmed_removal_that_was_seen_not_to_have_arrived_is_not_asked_for_after_a_restore` shows the note end.

## Attempts to break the first fix
An independent model tester found two bugs in this fix, on real processes.

A barred device's vote back bars no one. But if that device connected first after the restore, its repeat was the first request, and barred the owner's device. A vote that was cast under a bar is now repeated only once
that bar is back (`an_answer_comes_back_as_an_answer_with_the_bar_that_it_answered`). Not repeating it at all would let a thief who struck first win by waiting. A thief can still type a removal after a restore, as before.

A `proposal decline` that was the first command after a restore found nothing to decline, and the removal then came back. It now asks again first, and declines that
(`a_removal_can_be_declined_before_it_has_been_asked_for_again`).

A second independent model tester found five more, on real processes. The test for each failed before its fix.

- **A lost answer lay dormant for ever**, could not be declined, and was cast under any later bar. A thief could so get a second vote against an innocent device. Our fix for answers, above, had caused that.
  An answer is now repeated only if its target has voted for the bar. It is forgotten once the cluster has no dispute, and `proposal decline` finds it by its full id
  (`a_lost_answer_is_not_cast_under_another_devices_bar`, `a_lost_answer_ends_when_it_is_declined_or_its_three_days_are_over`).
- **The device could remove itself before it had asked again.** The check before leaving now counts the noted bars too (`a_device_cannot_leave_before_it_has_asked_again`).
- **`proposal list` did not ask again**, so a short id, which is looked up in that list, could not be declined. It now does (`listing_the_proposals_brings_the_bars_back`).
- **Two removals came back under one new id**, and neither old id could be declined. A full id now stands for any set of the device's own votes (`a_removal_can_be_declined_although_it_has_come_back_together_with_another`).
- **A vote whose answer was lost was never noted**, even after the device had listed it. The device now notes each of its votes that the cluster lists (`a_device_asks_again_for_a_lost_removal_that_it_has_only_seen_listed`).

The same tester found that [a late request undid a decline](bug-new-late-vote-undoes-a-later-one.md), and that [a restore revived a declined vote](bug-new-declined-vote-revived.md).
