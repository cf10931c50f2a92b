# A waiting edit overwrote a later one

**Found by** a model that reviewed the design, and shown by `waiting_edit_overwrites_a_later_one`.

**Cause.** If the device could not read the message, it noted nothing, and an edit with no note was never checked.

**Fix.** Every edit has a note. It goes only over an unedited message, or over a text that it has seen, and waits while the message is yet to be read.

**Test.** `a_waiting_edit_of_an_unread_message_replaces_no_later_edit`. It was written with the fix, and the script showed the failure.
