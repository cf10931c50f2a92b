# Bug 60: after a restore, an admin who had gone is the admin again

The ledger, stamps and repeats that this file describes are gone. [Signed facts](../decisions/groups-on-the-device.md) have replaced them.

## How it showed

It was admitted in the manual, and tests then showed three forms. An admin leaves after the backup, and the restore seats
it as the admin again. Members who saw it go send nothing while it is listed.

1. It adds an account and leaves again. The members then sent to that account.
2. It answers the members' question with the claim that it has returned. They believed it.
3. It never connects. The members stay silent for good.

A member who dated its leaving back could also be added again. That had been fixed for a group's first restore, and
`a_leaving_that_is_dated_back_earns_no_return_at_the_next_restore` shows it.

## The cause

Devices took the word of whoever was the admin at the restored store, and only that admin could repeat a change.

## The fix, for the first two

A device that saw an admin go counts whoever that admin adds as departed, unless it knows them as members. So it sends
them nothing, and the successor removes them once it is the admin. It ignores that admin's answers too.

The admin may truly have returned while the device slept. So a question about the admin is now answered by its successor,
the longest-standing other member, who could rightly have added it again in any case. Letting any member answer would have
let one hostile member keep a departed admin in. Once the return is accepted, the device asks again about everyone else.

## The tests

`whoever_a_departed_admin_adds_after_a_restore_is_sent_nothing_and_put_out` and
`a_departed_admin_cannot_declare_its_own_return` fail without the fix.
`a_member_who_slept_through_the_admins_return_takes_its_successors_word` guards the true return.

## What it cost

A device that slept through the admin's return now waits for a device of the successor, and no longer for one of the admin.

## The third form: the leaving is given back

Only the admin could take itself out at the store. Now each device keeps the leavings that it verifies, as they were signed, and a member returns a lost one in a new kind of entry, `GivenBack`.

The hard part is to tell a lost leaving from an old one of someone who has returned.

| Test of a leaving | Verdict |
|---|---|
| Its `n` is beyond its author's chain at the store. | It stays so for ever once it has been given back, so it could be used again after a return. |
| Its generation is no lower than that of the admin's last key record. | A restore uses generations again. |
| **The same, and it signs the `seq` of its key record, which is no lower either.** | Chosen. Every return takes an admin's record, and a restore uses no `seq` again. A rollback does, so the store also asks that the admin's last record is from before the latest restore, or that the account has never departed in this log. |

The leaving is on no chain, so no cut can vouch for it, and a new device must still accept it after its author has been removed. It therefore counts unless its author was out at the epoch of its account's seat.
Its own epoch is ignored, since no store has checked that, and an unknown one would hold up every reader. A shard hears of no link, so the gateway fetches the account's devices first.

Giving the leaving back ends the admin's right to repeat its other lost changes. So a device does it only if it would then be the admin, or if it knows of no earlier lost change. Earlier lost leavings go back first.

Members who send under a key whose seal for the admin is junk were the other way. That is unsafe: the admin asks for a repair, and any member who never saw it go gives it the key.

## A fourth form: the admin removes the members and adds them again

If the departed admin connects first, it can remove the members, and have them added again beside others. They took that list as any joiner does. An attempt to distrust only lists from that admin failed, since its
guest could add them instead.

A device now notes whom it knew as members when a departed admin removes it. Unless one of those adds it again, everyone else in the new list is a *guest*, and counts as departed. A guest's answers are ignored,
and whoever it adds is a guest too. Reading the log again after another restore used to make members of guests, and no longer does.

The tests of both forms are in `crates/sim/tests/chats/lost_leavings.rs`. The two tests of the first forms now run with a store that refuses to take the leaving back, and assert what they did.

**Cost.** A leaving has one more field, and there is a new kind of entry. A device keeps about 250 bytes for each account that has left a group. A group's row at the store has up to a few bytes more.

## A leaving that a rollback lost

After a rollback, an old leaving can have higher numbers than a later return, so the store took none back. But an account that has never departed in this log has not returned in it either, so the store now takes its leaving.
That works once at most. The tests are `a_group_carries_on_although_a_rollback_has_lost_its_admins_leaving`, which fails without the fix, and `a_leaving_that_a_rollback_has_lost_cannot_be_given_back_once_its_account_has_returned`.

**Cost.** If a rollback loses a leaving and the return after it, a member can put that account out once, as after a restore. An admin who saw the return repeats it.

## Groups that had changed admins, with every device online

The mode `restores` did not check the members of a group whose creator had left. With that check, 84 of 1,000 stories failed. The simulator thus found these forms, which are fixed.

| Form | Fix | Test |
|---|---|---|
| Someone saw a member go, and was out when that member returned. The member is now the admin and adds them. They ask, but have no successor to answer, and never send. | The admin answers for itself too. A device takes that answer if this admin added it after the departure, and has not removed it first. Such an admin could have seated a witness of its own anyway. | `someone_whom_the_admin_adds_takes_its_word_for_a_return_that_they_missed` |
| A lost joining is repeated by the successor, and after another restore by the admin who had made it. The joiner had forgotten that admin, and took no record. | It remembers everyone who has let it in. | `a_lost_joining_is_taken_from_whoever_made_it_although_another_admin_has_repeated_it_since` |

Two smaller faults were mended on the way. A joiner that finds a departed member back in its roster keeps that departure's date, so it can answer about it later. And after a leaving and a return, a group's `added_by` named whoever had added the account the first time.

### The stories that still failed

About 6 in 100 did. Their logs were read and sorted by cause. An independent model tester found the first, the fifth and the sixth of these on real processes, and the simulator found the first and all the rest.
The tests are in `crates/sim/tests/chats/new_admins.rs`, and each fails without its fix.

| Form | Fix | Test |
|---|---|---|
| A joiner read the repeat of its own joining, and forgot everyone who had joined after it. It then took them for a departed admin's guests and removed them, or never repeated its own additions. Version 0.2.0 did not remove them. | A repeat overrides no joining of a later date, and none if the device has seen the original. | `a_joiner_whose_joining_is_repeated_remembers_who_joined_after_it` |
| An admin left, a member was removed, and the admin returned. It only forgot that member, so as the restored admin it sent to them. | Whoever is missing at a return counts as departed. | `an_admin_who_has_returned_repeats_a_removal_from_the_time_that_it_was_out` |
| An admin's device that had seen no loss never answered a question, so "once a device of the group's admin connects" was false. | It answers. It still repeats nothing, so a leaving that is dated back gains nothing. | `an_admin_that_knows_of_no_loss_answers_those_who_do` |
| Someone who had left took the repeat of an older joining for a return, and stayed. | A repeat overrides no later departure of those whom it adds. | `someone_who_has_left_leaves_again_if_a_successor_repeats_an_older_joining` |
| Adding a member again cost them their seniority at a restore, so the wrong member succeeded. Restating had brought that in. | A device keeps the date at which the stay began, and repeats joinings in that order. | `adding_a_member_again_does_not_cost_it_its_seniority` |
| Removing an admin who had left made members drop the signed leaving. Restating had brought that in too. | The leaving is kept. | `a_leaving_is_given_back_although_the_successor_has_removed_its_author_since` |
| A device that would not take its new admin's record said that the cluster did not answer. | It gives the cause. | `a_device_that_cannot_trust_the_admin_who_added_it_says_so` |
| Someone had left, one restore seated them again, and after a second the group was founded anew without them. Their device listed them as a member. | The remembered members are shown without an account that knows of its own departure. | `someone_who_has_left_is_shown_as_out_of_a_group_that_is_founded_anew_without_them` |
| An admin added someone and left, and its successor left too. If the successor connected first, it gave the leaving back and repeated the joining, and the joiner would never take its record. `GivenBack` had brought that in, and an independent model tester found it. | A successor that has departed leaves the admin's joinings to the admin, or to the next successor. The joiner may have to wait for one of those. Trusting every past admin instead would help one with a store that lies. | `a_successor_who_has_left_does_not_repeat_a_joining_whose_joiner_would_not_trust_it` |
| A refusal promised an end once the admin connects, although a new admin may not know what was lost. | In such a group it also names the remedy that always works. | `a_refusal_does_not_promise_that_a_new_admin_can_end_it` |

The first fix alone made the fourth form more common, since a joiner now keeps joinings that have ended unseen. The stories showed that at once.

Two ways to take an unknown admin's record were rejected without being built. Taking it whenever the account was out, or taking it with all strangers as guests, would each let a past admin and a store that lies show the device a group of their own making.

**Cost.** A few more bytes for each member of a group, and a pass over them at each change of members.

## What is left

Any member now gives the admin's leaving back, with all that came before it. Nine expected failures of this bug became plain tests, with their assertions. Two things stay.

**An addition by a departed admin is undone: impossible.** A device of the admin's that never saw it go can add someone while the leaving is lost. Neither that device nor the store holds anything to refuse it by. When the leaving is back,
every member holds the same facts as if the past admin had dated an addition back on purpose, and that one must not count. So the joining is void, and the members and the joiner are told to have it made again
(`a_joining_that_crosses_its_authors_leaving_is_shown_as_void_with_its_remedy`).

**A group waits for an admin whose lost leaving is from before 0.4.0: not reached.** [The other old changes are made again](../decisions/lost-changes-of-old-groups.md), and so is that leaving once the admin connects.
Members can return it only if 0.3.0 signed it, the group has no facts yet, and the post would not pass to someone who has been removed. No answer is wrong meanwhile, and the refusal names the cause
(`known_issue_a_group_carries_on_although_its_admins_lost_leaving_was_written_by_0_2_0`).

## Attempts to break it

The fix for the first two forms was only read, beside the random stories of the mode `restores`. Nothing new was found.

`GivenBack` was only read too, for a leaving that is old, signed in advance or signed by a removed device, and for one that an honest store takes and a device refuses. An honest store lets none of these through.
A store that lies, with a member and a removed device, can put that device's account out until the next key record. It could do so before, by hiding the cut.

## A form that 0.2.0 got right

An independent model tester found this on real processes. Ada adds dee and bob, bob leaves, and a backup is made. Then dee leaves, ada adds bob and dee again, and ada leaves. After a restore, with every device
connecting, bob stayed out in 16 of 16 runs. On 0.2.0 he was in, in all 16.

The first guess was that dee became an admin who never knew of bob's return. That was half right. Dee did know, since the record that let her in again listed him. But such a joining has no date, so her device dated it before everything.
After the restore she read bob's old leaving again, and it won. She then gave ada's leaving back, which ended ada's right to add bob. Version 0.2.0 gave no leavings back, so ada repeated the joining.

A joining that a device reads already *ends* the departures before it, whatever the dates. Now one that it learns of from the record that lets it in does so too. That record must be no repeat, since the author of a repeat may not have seen the departure,
and it must be by a present device. Nothing changes until a log is read again, and no format changes.

`a_lost_return_is_repeated_by_a_successor_who_was_out_when_it_was_made` fails without the fix. It covers leavings and removals, an admin who connects late, and a second restore.
`a_successor_who_was_out_at_a_return_does_not_undo_the_departure_after_it` guards a member who has gone again since.

**Cost.** One more small write for each member who returned while the account was out. A successor who is let in by a repeat, or who sleeps through its own return, still does not know, and the joining can stay lost as described above.
