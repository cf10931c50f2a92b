# Opening a chat marked all its messages as read

## How it showed
An independent model tester found it in Chromium. A chat with 300 unread messages opened at the first, with 15 in sight, and then had none unread on any device.

## The cause
The page first draws the end, to see whether the first unread message fits there. That scrolls, and a scroll at the end marks the newest message as read.

## The fix
The end does not count as in sight until the chat has opened. It cost nothing.

## The test
"a chat that opens at its first unread message does not mark the rest as read", in the browser.
