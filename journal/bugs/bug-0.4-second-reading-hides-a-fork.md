# Reading a log again hid what a restore had lost

**Found by** the random stories of released programs, `scripts/check_old_stories.py`, at seeds 21 and 27 of 0.2.0 and 0.3.0.

**How it showed.** A restore lost an admin's changes to a group, and the admin's device was updated before it next connected. The changes never came back, so an admin who had left was in again, and an added member stayed out. A lost removal stayed lost in the same way.

**Cause.** An edit after someone's leaving makes an updated device read the group's log again. Each such reading began by forgetting the log's checkpoints, which are all that can show a fork.

**Fix.** Only a fork ends the checkpoints. Every other second reading keeps them, whatever its reason, and asks the store about them.

**Wrong guesses.** We first blamed a leaver's `sync` under 0.3.0, a second device of the admin, and an interrupted migration. A replay without the story's edits passed, which gave the cause away.

**Test.** `a_second_reading_that_an_update_begins_hides_no_lost_removal`.
