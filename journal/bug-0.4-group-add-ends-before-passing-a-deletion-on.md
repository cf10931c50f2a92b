# `group add` ended before it had passed a deletion on

A model that checked a record of calls against the promises showed it on real processes.

## How it showed
An admin removed a member, deleted a text, and added him again. About every second time he kept the text until she next connected.

## The cause
Passing the deletion on was a chore for which no one waited, and the command closed the device as soon as the addition was answered.

## The fix
The conversation holds that answer back until it has been read and owes nothing, so programs on the library gain too. If something is still owed at the deadline, the addition is unconfirmed. An unread backlog gets half of the remaining time, and the addition is then done: a deletion in the unread part is passed on later, by this device or by another member in its turn.

`an_addition_is_done_only_once_what_the_member_has_missed_is_saved` shows it.

**Cost.** An addition waits for the group's backlog and for one save of what it owes. This was not timed.
