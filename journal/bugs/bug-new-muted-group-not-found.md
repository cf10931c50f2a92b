# A muted group was sometimes not found by its id

## How it showed

An independent model tester's random use of the command line found it, on real processes. `group leave ID` said that the device knew no such conversation, and advised a sync. The user had blocked the group's founder, so the group was muted. In a small script, one leaving of four failed so.

## The cause

A command that names an unknown id asks for that conversation and syncs, both at once, and went on as soon as either had ended. A sync passes over a muted group, so the command failed whenever the sync was the quicker.

## The fix

If a complete sync has not brought the conversation, the command asks for it and waits for the answer. The test is `a_muted_group_can_be_left_by_its_id`. It runs the race twelve times, since it can't choose the winner.
`a_muted_group_is_found_by_its_id_although_the_sync_ends_first` does choose it, on a model of the device, and fails without the fix.

**Cost.** An id that names nothing can take one more request to be refused.
