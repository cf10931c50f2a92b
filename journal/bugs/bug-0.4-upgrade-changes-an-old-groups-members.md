# An upgrade changes an old group's members

Models that tested groups and upgrades found three faults of one kind: a device guessed whether the store had lost changes from before a group had facts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tablet that had slept since its account left signed a removed member back in. | Any second reading of the log counted as a loss. | A change is made again only after a fork below the last known change, or if two imports differ. Meeting that change again ends the doubt. | `a_member_who_returns_as_an_admin` |
| A member who returned could not write. | It knew no one who had come in its absence. | With no loss, it takes the members of an import that the line of admins has proved. | `a_member_who_returns_after_the_import` |
| A removal that a restore had lost was forgotten. | Any later `seq` counted as proof that nothing was lost. | Places are compared within an era. A later era's changes add to what was known. | `although_old_records_have_followed` |

A note that 0.4.0 left does not say whether the log had forked, so it counts only if the log lacks its last change. See [the faults that were left](bug-0.4-restore-readmits-to-an-old-group.md).
