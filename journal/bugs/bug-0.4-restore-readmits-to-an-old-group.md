# A restore lets a removed member back into an old group

A model that tested upgrades found the first three faults after [the earlier fix](bug-0.4-upgrade-changes-an-old-groups-members.md). The model that fixed them found the last two by reading. All concern groups from before 0.4.0, and the note of members that a device keeps when it reads such a log again. The tests are in the simulator's `old_losses`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore that lost nothing, a tablet added a removed member and removed a new one. | A note of 0.4.0 counted as a loss if any restore had followed it. | It counts only if the log lacks the note's last change. | `a_member_who_returns_as_an_admin` |
| An addition and its removal were lost, 0.3.0 repeated the addition, and the removal never came back. | The repeat was taken for a new addition. | Its id gives its first place, and the note already covers that. | `a_lost_removal_outlasts_the_repeat` |
| The same happened when the new program repeated the addition. | The two changes cancelled, so the first facts were equal, and the note was deleted. | After a fork the note stays. With equal first facts it only ends additions that have no date. | The same |
| A member whose whole stay was lost came back as an admin, and undid later changes. | The loss was real, but the device could not see what followed it. | An account that had left, and is not in the import, repeats nothing. | `a_member_whose_whole_stay_was_lost` |
| A second, older restore brought back someone who was removed after the first. | The note was never brought up to date. | Each new reading adds the departures since. | `a_second_restore_repeats_no_addition` |

The cost is that such a note can stay for good, and its group is then loaded at each start. That was not timed. In the fourth case the device also refused to send to members whom it never knew. But it knows no less of them than a new member does, so it now takes the admin's word for all whom it did not see go. The tests are `a_member_whose_whole_stay_was_lost_writes`.
