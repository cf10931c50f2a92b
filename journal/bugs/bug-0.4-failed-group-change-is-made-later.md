# An appointment that had failed was made later

A model that checked a record of calls against the promises showed it on real processes.

## How it showed
`group admin add` exited 1 beside a suspended `watch`. When that woke, it signed the appointment, which undid a later dismissal.

## The cause
`Repeat::of` ended in a wildcard, which took every unlisted command for one that changes nothing. Five changes of a group were unlisted, so the owner gave them time past their deadline.

## The fix
The match names every command, so a new one does not compile until it is classed. A change that an owner may have read ends as unconfirmed, and is not begun after its deadline.

`no_change_of_a_group_that_an_owner_may_have_read_is_called_failed` shows it.

**Cost.** None.
