# `sync` could end well without a conversation that it had just unmuted

An independent model tester suspected it from reading, and a test confirmed it.

## How it showed
A `sync` tells the cluster of an unblock that was cut short elsewhere, or ends a muting that a thief had set. If that conversation then could not be read in one timeout, or was held back, the command still ended well.

## The cause
Telling the cluster was followed by one plain sync, whose `NotCurrent` and `Held` were ignored. That is right for `block` and `unblock`, which have done their job. But catching up used the same code, and reported the result of its own earlier sync.

## The fix
Catching up now only tells, and starts over if it has told anything. So its result is that of its last sync, which also goes on while a backlog shrinks.

`a_sync_that_ends_a_muting_is_not_done_until_that_conversation_is_read` shows it. It costs no further round trip.
