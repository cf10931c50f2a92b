# The page marked messages as read that were never in sight

**Found by** a model that tried the page: after an unblocking, after a send from a search result, and after a message that came under a dialog.

**Cause.** The page reported everything since the window had last jumped, and it moved to the end by itself without counting that as a jump. Whenever no one was looking, it went back to the oldest unread message.

**Fix.** A report covers what is in sight, and what the user has scrolled past since the last one. Only **Latest** covers more. The window follows the end unless that would hide an unread message that has just arrived. So a burst of more than a screen now stops the following.

**Test.** Three in `truth.test.js`, which failed before the fix.
