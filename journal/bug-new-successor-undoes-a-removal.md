# After a restore, a successor added a removed member again

## How it showed
The simulator found it, in 1 of 2,000 stories, once the mode `restores` checked the lists of groups whose admin has changed. It was then shown on real processes, with one restore.
After a backup, ada adds bob and eve, and both sync. She removes eve while both are offline. After a restore she repeats bob's joining, and later leaves. Bob's device then added eve again, and she read what he sent. Version 0.2.0 kept her out.

## The cause
A joiner [remembers who joined after it](bug-60-departed-admin-returns.md#the-stories-that-still-failed), which it did not in 0.2.0. Ada has nothing to repeat about eve, who is out at the store, so the log never tells bob of the removal. As the admin, he repeats her joining.

## The fix
An admin's leaving waits until it has repeated every lost joining that it knows of. So a leaving that the admin writes itself shows that the earlier joinings which are still missing have ended, and bob's device now forgets them.
It does so only if its own joining has been repeated, since 0.2.0 forgot them then too. The admin must also be one whom the device has never seen depart, since any other may not know of those joinings.

The admin could instead repeat the removal after each older joining. That would cover more, but it adds records to ordinary restores, and each ends the chance to give a leaving back. It was not built.

**Cost.** If the admin leaves on a device that slept through a later joining, that joining stays lost, and the member has to be added again.

## The test
`a_successor_does_not_bring_back_someone_whose_removal_it_slept_through` and `a_successor_does_not_bring_back_someone_whose_removal_was_lost_with_the_admins_leaving` fail without the fix. Both also check that a member who was not removed stays in.

## What is left
The successor still adds the member again if its own joining was not lost (`known_issue_a_successor_whose_own_joining_was_kept_does_not_undo_a_removal_that_it_slept_through`).
Forgetting there too was not tried. It would lose joinings that 0.2.0 keeps, when the admin leaves on a device that slept through them.
By reading, the same holds if another member gives the admin's leaving back, if the admin had left once before, or after a rollback. A removed member whose own device saw the removal leaves again when it connects.
