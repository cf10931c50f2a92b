# A joining that a rollback has lost is said to come back by itself

The independent check of the promises found it, on real processes.

## How it showed

In a check from outside, an account was added to a group, and all disks were then put back. Its sends and its leaving were refused with
"that ends once a device of the group's admin connects". The admin was online for 80 s, and it never ended.

## The cause

An admin repeats a joining that a restore has lost, but not one that a rollback has lost. The store then uses places again, so a later departure can have an
earlier date, and a repeat could let someone back in who has gone since. The joiner's message made no such difference.

## The fix

The joiner is now told that it is not in the group, and to ask the admin to add it again. Repeating the joining was worked through on paper. After two rollbacks, a device that
slept could still undo a removal, so the refusal stays.

## The test

`someone_whose_joining_a_rollback_has_lost_is_told_what_brings_it_back` fails without the fix, and shows that the remedy works. It cost nothing.

## Since then

[The admin now repeats such a joining](bug-new-joining-lost-in-a-rollback.md), so the first message is true again, and the second is gone. `someone_whose_joining_a_rollback_has_lost_is_told_what_brings_it_back`
has replaced the test above. It keeps the admin away, checks the refusal, and then shows that the remedy works.
