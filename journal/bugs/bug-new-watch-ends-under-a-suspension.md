# A `watch` that started under a suspension or a bar ended

## How it showed
An independent model tester found it, on real processes. The manual says that the example bots wait out a suspension or a bar. One that was started during either exited 3, and stayed down.

## The cause
`watch` waited for their end only after `ready`. Its first catching up ended on every error but an outage.

## The fix
It now warns of the suspension or the bar, says `offline`, and tries again every second. A removed device still exits 3.

## The test
`a_watch_that_starts_under_a_suspension_or_a_bar_waits_for_its_end`, on a model of the device.

## What it cost
A script can no longer tell a suspension by the exit code of `watch`. `sync` still exits 3.

## A second form
An independent model tester found, on real processes, that `watch` still ended in an outage if it was the first command after its link had been approved. Every command first finishes such a link, and that was outside the loop that waits.
`watch` now says `offline` and tries that again too. `a_watch_that_has_a_link_to_finish_waits_out_an_outage` shows it, on a model of the device.

An independent model tester then found that a `watch` with a link to finish ignored SIGTERM until its timeout. It now ends at once, as `a_watch_that_has_a_link_to_finish_ends_when_it_is_stopped` shows.

Its first `offline` also came only after that timeout. It now comes once the device has been signed in at no node for 2 s, as for any other starting `watch`.
`a_watch_that_has_a_link_to_finish_says_offline_before_its_timeout` fails without that. The cost is that a link which takes over 2 s to finish, as on a slow line, has an `offline` before its `ready`.
