# Bug 14: after a restore, a sender that lost its cache is never shown again

## How it showed

A restore lost a device's last message in one group, and its cache was deleted before it had connected. Nothing that it
sent afterwards was shown to the other member of that group, who said that it was current.

## The cause

The vault still named the lost message, so the device's next one hinted at that place. The log had gone on above 2^32,
and the reader waited for a place that would never be filled.

## The fix

The work on log hashes had already removed it. A reader asks the store about a hint that reading does not meet, and takes
the hint as void if the place lies in a restore's gap or holds another entry (`on_hinted_entry`). A message that waits for
a hint is reported as held, so the device is not current meanwhile.

## The tests

`a_sender_whose_cache_is_deleted_after_a_restore_is_still_shown` deletes the cache before the restore, and after it. It was
added afterwards, so it has never been seen to fail. `forks.rs` covers the same hint after a rollback.

## Attempts to break it

That test still passes if the reader's rule about a restore's gap is taken out, so `a_hint_at_a_place_that_a_restore_has_skipped_holds_nothing_back` was added, which then fails. The simulator's mode `aftermath` deletes senders' caches before and after restores.
In each of its stories, the contact then reads what those devices send, and is current.
