# A page that had been closed sent a waiting text to a blocked account

**Found by** a model that tested the browser. It wrote a text offline and closed the tab. Another device blocked the recipient, who got the text when the page was next opened.

**Cause.** A try was noted as under way before its check for blocks, in which it waits while offline. A try that dies leaves a doubt, and a message in doubt is sent unchecked, since only its conversation can settle it.

**Fix.** The try is noted after the check. Discarding a waiting text no longer waits for that check either. A text that had really been handed over for sending before the block is still settled by sending it again.

**Test.** `a_try_that_ends_before_it_could_send_leaves_no_doubt`, in `app/src/unsent.rs`.
