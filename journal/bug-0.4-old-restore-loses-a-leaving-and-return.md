# A leaving and a return that an old release lost come back by half

**Found by** the random stories of released programs, `scripts/check_old_stories.py`, at seeds 45 and 48 of 0.2.0 and 0.3.0. It is open.

**How it showed.** A restore under the old release lost someone's leaving of a group, and their return. After the upgrade, that person was out in one story. In the other, a member who had seen only the leaving could not send until an admin acted.

**Cause.** It was not traced. [A lost removal and return](bug-0.4-half-of-an-old-groups-changes-return.md) end in the same two ways.

**Fix and test.** There is no fix. Those seeds show it, but need the released programs.

**How often.** Of the first 120 stories from 0.3.0, 40 have a restore, and eight of those fail. Seeds 75, 81, 90, 93 and 117 end in the same two refusals as 45 and 48, and were not traced by themselves. In seed 24, and in seed 27 from 0.4.0, a returned member keeps a text from before an edit.
