# A phone that was taken up again marked unseen messages as read

**Found by** a model that tested the browser.

**How it showed.** A phone was put away with a chat open, and 150 messages came. On its return it drew the last 60, and marked all as read.

**Cause.** The window kept its place only while the tab was hidden. A phone's device rests then, so its backlog comes once the tab is in sight.

**Fix.** The window also stops at the first unread message from when the device falls behind until its backlog is drawn, and whenever following the end would skip messages.

**Test.** `a phone that is taken up again`, in `returns.test.js`.

**Cost.** The chats are listed once more for each such redraw. An open chat stops following a burst of over 60 messages.
