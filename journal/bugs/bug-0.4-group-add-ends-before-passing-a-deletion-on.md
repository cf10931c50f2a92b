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

## A deletion that is held

A model that checked records of requests found that the addition still ended early if the deletion waited for its sender's backlog in another chat. The log counted as read although a chain was held. If something else had been passed on already, the deletion then waited a minute for the next try, and the command timed out.

An addition now also waits for chains that wait for a hint, or whose hold is too young to be reported. That takes at most half of its time, which is the cost while such a chat's shard is down. A newly found change is sent at once. The test is `an_addition_waits_for_a_deletion_that_follows_a_backlog_elsewhere`.
