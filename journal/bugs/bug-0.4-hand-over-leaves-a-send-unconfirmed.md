# A send that never left was called unconfirmed after a hand-over

**Found by** the outside check.

**How it showed.** A home was killed in an outage. Its next owner ended while another process's sends waited, and those were called unconfirmed and later refused.

**Cause.** By our reading, the new owner took each for a repeat, and could not rule it out while some of the device's own entries were unread. The case was not repeated on purpose.

**Fix.** A leaving owner names the sends of which no copy can be saved, and they go to the next as new ones.

**Test.** `a_send_that_was_turned_down_is_still_refused_after_a_hand_over` checks that list.

**Cost.** None.
