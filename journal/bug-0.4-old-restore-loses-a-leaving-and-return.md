# A leaving and a return that an old release lost come back by half

**Found by** the random stories of released programs, `scripts/check_old_stories.py`, at seeds 45 and 48 of 0.2.0 and 0.3.0. It is open.

**How it showed.** A restore under the old release lost someone's leaving of a group, and their return. After the upgrade, that person was out in one story. In the other, a member who had seen only the leaving could not send until an admin acted.

**Cause.** It was not traced. [A lost removal and return](bug-0.4-half-of-an-old-groups-changes-return.md) end in the same two ways.

**Fix and test.** There is no fix. Those seeds show it, but need the released programs.

**How often.** On `b59271ae`, 187 of 200 stories agree from 0.2.0, as many from 0.3.0, and 198 from 0.4.0. A third of the stories have a restore, and so has every one that fails but seed 200. Seeds 75, 81, 90, 93, 117 and 132 end in the same two refusals as 45 and 48. In seeds 24 and 200, and in 27 and 177 from 0.4.0, a returned member keeps a text that was edited or deleted. Only 45 and 48 were read through, and 135, 159 and 198 were not looked at.
