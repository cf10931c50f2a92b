# A muted group could not be accepted

**Found by** a model that tested clients, with `muted_group_cannot_be_accepted`.

**Cause.** `accept` looked only among the groups that a sync brings.

**Fix.** It fetches a group by its id, as a send does.

**Test.** `a_muted_group_is_accepted_by_its_id`. It was written with the fix, and the script showed the failure.
