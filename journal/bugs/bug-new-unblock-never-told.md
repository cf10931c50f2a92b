# An unblock that was cut short never reached the cluster

## How it showed
An independent model tester found it, on real processes. `unblock` was interrupted after it had saved its setting, and before it had told the cluster. A `watch` or a page on another device took the block as ended,
but got none of that person's messages until some command synced.

## The cause
Every device tells the cluster of the settings that it has not told it yet. But a running `watch` or page did so only when it connected, or when its account changed, and did not try again after a failure.

## The fix
Both now look for untold settings a second after any conversation has changed, beside their other work, so no message waits for it. After a failure they try again, at gaps that grow to 16 s.

## The test
`a_running_watch_tells_of_an_unblock_that_was_cut_short_elsewhere` fails without the fix. The tester's case passes for `watch` and for the page.

## What it cost
While messages arrive, a running `watch` or page compares its settings with one row each second. Each such device now tells the cluster of a change at once, where it used to at its next sync.
