# A rollback lost a joining for good

The ledger, stamps and repeats that this file describes are gone. [Signed facts](../decisions/groups-on-the-device.md) have replaced them.

## How it showed

An independent model tester found it, on real processes. An account was added to a group, and every disk was then put back. The account stayed out, although the admin's device knew better. That broke G3, and
everything that the account should have read or sent there afterwards. A group that was founded in those seconds was lost whole.

## The cause

Devices [repeat lost changes](../decisions/groups-after-a-restore.md#members) and order them by date, which is the place in the log. A rollback uses places again, so a later removal can have a lower date than the joining that it ends.
To be safe, [no joining was repeated](bug-new-lost-joining-false-remedy.md) after a rollback.

## The fix

Joinings are repeated, and where dates can't be trusted the departure wins.

- On a device that has seen a rollback, any change that it has not read before overrides what it held. That was so for new key records, and is now so for leavings and repeated departures too.
- A repeated joining never overrides a departure that the log lacks. The admin's device, or the leaver's, repeats that departure. Another member sends nothing, and asks.
- A departure is repeated with its new place as its date, so devices that never noticed the rollback agree.
- A departure keeps the date of the joining that it overrode, if that is higher. Otherwise a later restore would let the joining win.

Questions and answers were capped at their own place, which after a rollback is below the dates that they speak of. A member who had slept through a return could then never be satisfied, and refused to send. The cap is
now the end of the era. Random stories found a second form: the return came after the rollback, at a lower place than the lost removal. So an answer is dated above the departure that the return followed.

With only those rules, a departure also beat a return that had followed it, whenever some device had seen only the departure. The dates would tell after one rollback, but a device can't know that there was only one.
So a repeated departure now names its first entry, by seven bytes of that hash. A device that saw a return from that very departure keeps the return, and repeats it. A device that holds another lost departure keeps that.

The mode `restores` was given rollbacks for a trial, to any earlier disks. These are the stories that failed. None failed because a message was read by someone whom its sender had seen go.

| Stories | Without the hash | With it |
|---|---|---|
| 500 with one rollback | 8 | 0 |
| 300 with many | 25 | 3 |
| 500 with many, and restores | 21 | 4 |

My first version had the admin ignore its own answer, so it never saw the question as closed, and answered every 2 s. The tests now check that the log stops growing.

## The tests

They are in `crates/sim/tests/chats/lost_joinings.rs`. `a_joining_outlasts_a_rollback` was expected to fail until now.
`a_removal_after_a_rollback_outlasts_a_second_loss_and_a_device_that_slept_through_both` is the case that had kept joinings from being repeated, with a second rollback and with a restore.
`a_return_outlasts_a_rollback_although_the_admins_other_device_slept_through_it` failed without the hash.

## What it cost

The cache keeps up to nine more bytes for each change, and a stamp's date has a new meaning. As after a restore, someone whose joining and removal were both lost can be seated again by a device that saw only the joining, until one that saw the removal connects. Members who saw it send nothing meanwhile.

## Attempts to break it

A model review asked whether the fix can bring back someone who was removed or who left. It found two ways, and an independent model tester found a third, on real processes. All are fixed.

| Form | Cause | Fix | Test |
|---|---|---|---|
| After a rollback, someone joins and leaves. A device that was pushed the leaving before it had read the joining later becomes the admin, and adds them again. In a random story they then read a message. | "Each new change overrides" went by the order of counting, which is not that of the log. The fix above had brought this in. | A joining does not override a departure that is later in the same log. | `a_leaving_that_overtakes_its_joining_after_a_rollback_is_not_undone` |
| A joining is lost in a rollback and repeated. The member is removed, added and removed again. After a restore, a device that knew only the first joining brings them back for good. | Only the first removal kept the joining's higher date. | A departure keeps the highest date of the whole run of changes. | `a_second_removal_after_a_rollback_outlasts_a_restore_and_a_device_that_slept_through_both` |
| The admin's other device held nothing that was lost, so it saw no rollback. It removed the member, which had nothing to write. The first device then repeated the joining. | Such a removal was noted only on a device that had seen a loss. The fix above had brought this in. | It is always noted. A joining that is repeated in its own era shows that there was a rollback, and the device then writes the removal. | `a_removal_outlasts_the_repeat_of_a_joining_that_its_device_never_saw` |

In the third form the member is seated from the repeat until the removing device is connected, and reads what others send meanwhile. The same is so after a restore.

The replaced test of what a member is told had lost its check that a leaving is refused with the same reason. That is back.

Twelve scripted stories in which one rollback loses a removal and the next the return all ended right, whichever device slept, and from when.

Six of the 800 trial stories still failed, each with someone out who was last added. Their traces show these forms. The second fix, below, mends them.

| Form | Test |
|---|---|
| Several returns are lost. | `a_second_return_outlasts_a_rollback_although_a_device_saw_only_the_first_removal` |
| A return follows a rollback, and the disks that had the removal are then put back. | `a_return_after_a_rollback_outlasts_putting_back_the_disks_that_had_the_removal` |
| A return follows a rollback, at a lower place than the removal. After a restore, a device that saw only the removal goes by the dates. | `a_return_after_a_rollback_outlasts_a_restore_and_a_device_that_saw_only_the_removal` |

Three of the six were matched to these forms by the order of their events alone. Repeating such a return with a date above the removal's was considered and not built: it would also beat a later removal by a device that never saw the first.
The story in which a member refused to send passes now, but its timing has changed, so that form may remain. It has no test.

An independent model tester found one more form, which the fix for an undone removal caused. A removal of someone who is not a member writes nothing, so after a rollback its device can't tell whether it came before or after a repeated joining.
It takes the safe side, and puts them out. We kept the fix, since a confirmed removal that is undone is worse: `a_joining_outlasts_a_rollback_and_an_earlier_removal_that_had_nothing_to_write`.

## The second fix

The forms above had two causes, and so had one more that the same tester found: an `add` of someone who was seated only because their leaving was lost was undone by the repeat of that leaving.

**A change that changed no one was not in the log.** It wrote a key record, but one that named nobody, so no other device could tell what it came before or after. The record now *restates* those accounts, and every device counts that
as it does any change. The removing device no longer keeps a private note. A member who is removed in this way is not seated again even for a moment.

**A device remembered one departure, and only after a rollback.** It now keeps the tag of each departure, and whether a joining that it saw being made has ended it. An ended departure never wins again, in any era.
The repeat of a return names the departure that it ended, so a device that holds just that one gives way. A later removal has another tag, so this has not the flaw of raising the return's date.
A joining that wins only by its date ends nothing, since its date may be from a lost log.

| Considered | Verdict |
|---|---|
| Date changes by the store's clock | It orders all changes, but clocks that go back with the disks would undo a confirmed removal. |
| Let `added` and `removed` name accounts that they don't change | No new field, but those lists also decide consent, rate limits and who may vouch for a change. |

The four tests above that were expected to fail now pass, and `an_add_that_changes_no_one_outlasts_the_repeat_of_an_earlier_leaving` is new. Of 1,500 trial stories, 500 of each kind in the first table, one fails.

**Cost.** A key record has one more list, and those without it are encoded as before. Members learn whom the admin has removed, even if that account was never in the group. A repeat has a new kind of stamp. The cache has a small row for each departure.

## What is left

One device of the admin's removes someone, and a rollback loses that. Another device, which never saw the removal, adds them, and a second rollback loses that before the first device has read it.
With the two changes in the other order, every device holds the same facts, and the removal must win. Only a clock tells the two apart, so the departure wins. The members are now shown that the joining is void, and that an admin can add the member again.
The test is `a_return_that_two_rollbacks_have_left_in_no_order_with_a_removal_is_shown_as_void`.

Someone whose removal is lost is also seated until a device that holds it connects. Until then, the store and every waking device hold what they would had there been no removal.
