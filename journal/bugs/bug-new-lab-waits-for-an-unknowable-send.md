# The lab waited for ever for a send that had ended as unconfirmed

Repeating the tests found it. The lab was wrong, and the product was not changed.

## How it showed
`a_restore_from_a_following_backup_loses_two_seconds_at_most` failed once in three repeats, with "sends are stuck" after a restore. With each run starved on two cores, 10 of 19 runs with restores failed so.

## The cause
A send that a restore may have lost [now ends as unconfirmed](bug-new-shown-send-called-refused.md), where it ended as refused. The lab's sender passed over that event, and waited for another.
Our first guess was the new ending of runs, because of a refusal in the same report. A build that traced it showed no device stuck there.

## The fix
The lab treats that end as it treated the refusal: it offers the text again, counts the reason, and demands that no device shows the first offer unless a restore lost it.
The test's seed, load, faults and limits are unchanged, and so is the checker. Repeating the send under its id was not chosen, since the checker tells offers apart by their ids.

All 16 starved runs then passed. A model that did not write the change read it, and found the lab's tests as strict as before. It noticed that the black-box check had no objection to such an end
with no restore, so that check now has one (`unconfirmed_ends`).

## What it cost
The lab does not check that such an end comes only after a loss. `a_send_that_was_shown_is_not_refused_after_a_restore` covers the product's side in the simulator.
