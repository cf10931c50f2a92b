# A saved hand-over was called refused

A model that checked a record of calls against the promises showed it on real processes.

## How it showed
The process that ran the device ended while a hand-over waited for its answer. The command tried again, was no admin any more, and exited 3.

## The cause
It is the wildcard of [the late appointment](bug-0.4-failed-group-change-is-made-later.md). A resumed command that changes nothing is never in doubt.

## The fix
A hand-over is classed as a change, so a resumed one is done or unconfirmed. A saved removal whose confirmation meets a stalled owner is now unconfirmed too.

`no_change_of_a_group_that_an_owner_may_have_read_is_called_failed` shows it.

**Cost.** None.
