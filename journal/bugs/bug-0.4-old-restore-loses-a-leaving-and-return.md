# A leaving and a return that an old release lost come back by half

**Found by** the random stories of released programs, `scripts/check_old_stories.py`. On `b59271ae`, 187 of 200 stories agreed from 0.2.0, and as many from 0.3.0. Eleven of the 13 others were this bug.

**How it showed.** A restore under the old release lost someone's return to a group. After the upgrade that person was out, or a member could not send until an admin acted. No one read what they should not.

**Causes.** We had taken it for one fault, and the traces showed three. The tests are in the simulator's `old_losses`.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 45, 81, 93, 132, 159, 198 | A device that had seen only the departure repeated it. Repeats had no order, so the departure won. The old releases had ordered theirs, and the migration ignored that. | A repeat names a lost place in its entry's id, as theirs did, and the later place wins. An admin's device that saw the return signs it again. It goes by the old ledger, which is still in the home and is now kept up. | `the_last_of_someones_lost_comings_and_goings`, `outlasts_an_old_programs_repeat_of_the_removal`, `outlasts_the_loss_of_the_import` |
| 48, 75, 90 | Only the return was lost. A member who had missed it took its repeat for that of an earlier joining. | The same order. A device also stops guarding a departure that it finds in the log. | `a_departure_that_the_backup_has` |
| 117, 135 | At the import, a device forgot every acquaintance whom the restored log had not shown it. | It keeps those who were members before the loss. | `still_knows_who_had_come_in_its_absence` |

Seeds past 200 showed a fourth, at 228. An addition and a leaving were lost, and the leaver had noticed the restore under the old program, so she was added again and stayed. The ledger now decides that too. The test is `the_one_that_noticed_the_loss`.

A model that checked this fix found a fifth. A return was repeated ahead of an earlier lost joining, so that joiner could not read its place, and sent nothing. Additions are now repeated in their first order. The test is `hears_of_a_later_return`.

The place could have gone into the fact's time. That was not built, since a device of 0.4.0 would take such a repeat for a new decision, and write to someone whose later removal was lost.

**Cost.** An old group takes a row for each account, and one for each repeat. In a cluster that has been restored, a process scans such a group's key records when it first loads it, and after each new fact. We did not time that.
Someone whose departure, return and second departure were all lost can now be in again until a device that saw the last connects. Members who saw it send nothing meanwhile.

**What is left.** A departure that 0.4.0 repeats names no place, and still wins. The test is `known_issue_a_lost_return_outlasts_a_leaving_that_0_4_0_repeats`.
