# After a restore, a successor added a removed member again

The ledger, stamps and repeats that this file describes are gone. [Signed facts](../decisions/groups-on-the-device.md) have replaced them.

## How it showed
The simulator found it, in 1 of 2,000 stories, once the mode `restores` checked the lists of groups whose admin has changed. It was then shown on real processes, with one restore.
After a backup, ada adds bob and eve, and both sync. She removes eve while both are offline. After a restore she repeats bob's joining, and later leaves. Bob's device then added eve again, and she read what he sent. Version 0.2.0 kept her out.

## The cause
A joiner [remembers who joined after it](bug-60-departed-admin-returns.md#the-stories-that-still-failed), which it did not in 0.2.0. Ada has nothing to repeat about eve, who is out at the store, so the log never tells bob of the removal. As the admin, he repeats her joining.

## The first fix
An admin's leaving waits until it has repeated every lost joining that it knows of. So a leaving that the admin writes itself shows that the earlier joinings which are still missing have ended, and bob's device now forgets them.
It does so only if its own joining has been repeated, since 0.2.0 forgot them then too. The admin must also be one whom the device has never seen depart, since any other may not know of those joinings.

The admin could instead repeat the removal after each older joining. That would cover more, but it adds records to ordinary restores, and each ends the chance to give a leaving back. It was not built.

**Cost.** If the admin leaves on a device that slept through a later joining, that joining stays lost, and the member has to be added again.

`a_successor_does_not_bring_back_someone_whose_removal_it_slept_through` and `a_successor_does_not_bring_back_someone_whose_removal_was_lost_with_the_admins_leaving` fail without the fix. Both also check that a member who was not removed stays in.

## The second fix
An independent model tester broke the first on real processes, with one restore. Bob still added eve again if she had joined before him or with him, and he added an older member who had left before his own joining was repeated.
Version 0.2.0 got those right. The first fix had also [dropped a member whose account was lost](bug-new-lost-account-dropped-by-a-successor.md).

The first fix had been narrowed to lose no joining that 0.2.0 keeps. But seating someone who was removed is worse than dropping a member, so the rule is now general: at the admin's leaving, a device forgets every earlier joining that is still lost.
That no longer depends on who joined first, on whether its own joining was lost, or on whether the admin had left before. It holds after a rollback, for a leaving that 0.2.0 wrote, and for one that another member gives back.

Random stories corrected the first draft twice.

- An admin who had the post only by the restore left, knowing nothing of a member whom the rightful admin had added, and that member was dropped. Such an admin can't have removed anyone, so a device that stood before it keeps those who joined after itself.
- The admin's leaving was pushed ahead of the record before it, and nothing was forgotten (seed 2279). After a loss, such a leaving now waits for that record.

**Cost.** If the admin leaves on a device that slept through a lost joining, before its other device has repeated it, that member has to be added again. Version 0.2.0 kept that member if the successor's own joining was not lost
(today's test is `a_lost_joining_is_shown_as_void_if_the_admin_leaves_on_a_device_that_missed_it`). To the successor, this looks just like a removal that it slept through.

These tests, in `crates/sim/tests/chats/new_admins.rs`, fail without the fix. The third was a known issue.

- `a_successor_does_not_bring_back_someone_who_joined_before_it_or_with_it`
- `a_successor_does_not_bring_back_an_older_member_who_left_before_its_joining_was_repeated`
- `a_successor_whose_own_joining_was_kept_does_not_undo_a_removal_that_it_slept_through`
- `a_successor_does_not_undo_a_removal_although_another_member_gives_the_admins_leaving_back`
- `a_successor_does_not_undo_a_removal_that_it_slept_through_after_a_rollback`

`a_joining_outlasts_the_leaving_of_an_admin_who_has_the_post_only_by_the_restore` and `a_successor_does_not_undo_a_removal_although_the_admins_leaving_overtakes_a_record` guard the two corrections.

## Random stories on real processes
Each story has four people, and is judged by who reads a last message. The first two sets are the tester's. The third was added for this fix: devices sleep, and changes follow the restore at once.
The table counts the stories that end wrongly.

| Set | Stories | 0.2.0 | Before the first fix | After it | Now |
|---|---|---|---|---|---|
| One restore | 250 | 29 | 14 | 14 | 14 |
| Two restores | 150 | 23 | 13 | 11 | 11 |
| Sleepers | 200 | 58 | 56 | 54 | 40 |

No story that passed before this fix fails now. On 150 new stories with two restores, which had not shaped the fix, the last two builds give the same verdicts, with 15 failures.
The third set's count overstates the faults: in many of its stories a command was refused, or no device that saw a change connects again, and its 40 fail on all four builds.

Of the tester's stories, 23 failed on every build. Their final lists and refusals were read, and not each one's log.

| Stories | What happens | Known issue |
|---|---|---|
| 18 | Someone else is the admin after the restore, so a later change by the rightful one is refused. | [A member who left and returned gets its seniority back](bug-new-returned-admin-keeps-the-post.md#what-is-left). |
| 5 | A member stays out, or can't sync, after a change of admin. | [A joining stays lost, or its joiner can't trust the admin who repeats it](bug-60-departed-admin-returns.md#what-is-left). |

Two more fail now and pass on one older build. In one, the wrong member is the admin, as in the first row. In the other, a member can't send after two restores. Neither is changed by this fix.

## The simulator's check
The mode `restores` missed these forms, since it excused every seat whose joining was lost, and looked only at the end, when a leaver has left again. It now judges each repeat as it is saved:
no one who was seated when an admin first left may bring back someone who had gone by then. Of seeds 0 to 2,999, 22 fail that check without the second fix, and none with it.
Without the fix, seed 2673 also fails an older check, since someone who had gone reads a message. It passes now, but its cause was not traced.

Seed 203005, one of 4,000 more, then failed it. An admin's leaving was pushed to a device that was reading the log again, and had got only as far as the first record, where the leaver was no admin yet.
So it counted the leaving at once, and forgot nothing. In a conversation that has been rewound, every leaving now waits for the record that it names. `a_leaving_that_is_pushed_while_the_log_is_read_again_waits_for_its_record` plays that seed.

It still can't ask that a lost joining returns, since an admin's sleeping device may rightly lose one, and its stories lose no account.

## What is left

Nothing. No device makes a lost change anew, so none can undo a later one that it slept through. Someone whose removal is lost is seated only until any device that holds it connects.
