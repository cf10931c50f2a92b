# A `watch` that started in an outage said nothing for ten seconds

## How it showed
A model review found it, by comparing the manual with the code. The manual says that `offline` comes after 2 s without the cluster. A `watch` that started in an outage said it only when its first sync
had run out of time, which takes 10 s by default.

## The cause
The 2 s were counted only after `ready`.

## The fix
While it first catches up, `watch` says `offline` as soon as the device has been signed in at no node for 2 s. It still repeats that after each sync that fails.
My first version said it only once, and `one_foreign_certificate_does_not_turn_an_outage_into_a_refusal`, which waits for the repeat, failed.
Being behind does not count there, or every start with a long backlog would be called an outage.

## The test
`a_watch_that_starts_in_an_outage_says_so_before_its_sync_gives_up`, on a model of the device.

## A node that signs it in, and no more
Such a `watch` still said `offline` only when its sync gave up. The 2 s now run from the last progress: a message, a change of the backlog, or part of a long answer.
`a_device_that_is_signed_in_is_offline_two_seconds_after_its_last_progress` checks that on a paused clock.
