# Two quick edits in the page could be saved in the wrong order

## How it showed
An independent model tester found it by reading. The box stays open until an edit is saved, so a user can correct it and send again while the first is on its way.
On real processes, 31 pairs of edits that were sent 3 to 400 ms apart during a short outage all kept their order, so the swap has been shown only on a model.

## The cause
Each edit was a request of its own, and each syncs and looks for its message before it is given a place. Nothing kept the second behind the first, and the one that is saved last wins. Reactions had the same fault.

## The fix
The page sends the edits and reactions for one message one at a time. A deletion is final, so it needs no order.

## The test
"an edit leaves only once the one before it has ended, however that ends" runs on a model of the device, and fails without the fix.

## What it cost
In an outage, a second edit of a message waits for the first one's timeout before its own begins.
