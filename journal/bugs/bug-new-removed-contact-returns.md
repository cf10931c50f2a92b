# A contact that was removed while blocked came back as verified

## How it showed
An independent model tester noted it. `contact remove` on a blocked account exited 0, and a later `unblock` made it `verified` again.

## The cause
The command saved the block again, so as not to lift it. `unblock` goes back to the latest setting that is no block, and nothing had replaced that.

## The fix
After the block, the command saves "stranger" at the place that the block had before, in the form that gives settings back after a restore. That is later than all that the block covered, and earlier than the block in force.
Saving "stranger" and then the block would have lifted the block in between, and for good after a crash. It costs one more message, and no format changed.

## The test
It is `a_contact_that_is_removed_while_blocked_stays_blocked_and_does_not_come_back`, which failed before the fix.
