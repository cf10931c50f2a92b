# The page dropped a typed edit, and kept a sent text in the box

**Found by** a model that tried the page.

**Cause.** Only an open tab remembered an edit whose message was deleted. A text was queued in one write and left its draft in another, so a reload between them left both. A draft that a full disk had refused was left without a question.

**Fix.** The device lists the edit until the offer is answered. One write queues a text and empties its draft. The browser asks before it leaves a draft that could not be stored.

**Test.** Two in `truth.test.js` failed before the fix. `a_text_is_either_a_draft_or_waits_wherever_the_writing_stops` was written with it. The cause of the text in the box is by reading.
