# A returned member kept a deleted text, or a changed reaction

**Found by** a model that tested groups.

**How it showed.** A text stayed if the admin who added the member again had joined after it. A changed reaction always stayed.

**Cause.** No one counted as a reader of a message from before the device's own joining. Reactions were never passed on.

**Fix.** The group's facts say who could read such a message, and the returned member takes only what amends a message of its own stays. Each account's last reaction is passed on like an edit. A first fix counted only those who were in at that joining. A change from before that joining is still passed on only by a member who has it.

The random stories of released programs found one more gap: a member who had itself been given a change on its return did not keep it for the next. It now does.

**Test.** The tests in `crates/sim/tests/chats/missed.rs`.

**Cost.** A return costs one entry for each reaction that was missed. A device of 0.4.0 ignores those.

## Two more stories

Seed 200 of 0.3.0 failed although three members had the deletion. The admin lacked it, and each of the others ran only short commands, which ended before its turn. With a pause of 12 s the story agreed.
A process that finds the return in its first backlog now takes the first turn, if whoever seated the member was out at the time of the change. Two that start together may both send it, which does no harm.
The test is `a_short_sync_passes_on_an_edit`. Seeds 24 and 27 agreed when they were run again on a busier machine, without the fix, which fits that cause.

In seed 177 of 0.4.0, a restore lost a return, the deletion that was passed on, and a second leaving. The rebuilt device of that past member showed the text. It lacked what the backup lacked, so the story's model was wrong, and now knows that.

## If no member has the change

This stays open, and neither option was built. Handing each change to every newcomer, sealed for those who are out, would send all such changes again at each addition, and would not cover those who left under an earlier release. Asking past members in their one-to-one chats would tell them of the return, and needs new kinds of entry.

Version 6 took a third way: [the store lists what was changed](../decisions/missed-edits.md#when-no-member-has-it).
