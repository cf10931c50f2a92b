# Printed messages stayed unread after an unblock

**Found by** a model that tested recent fixes.

**How it showed.** A block hid one message in a group. All later messages of that device stayed unread, although they were printed and answered.

**Cause.** A mark covers each device's messages up to one place, and [rightly stops](bug-0.4-send-marks-unseen-messages-read.md) before the hidden one.

**Fix.** A new setting marks a stretch of one device's messages. Version 0.4.0 would show an unknown setting as a placeholder, so this one follows an empty note, behind which that version does not look. Moving the mark past the hidden message would have sent a false receipt, and a row in one home would have left the other devices wrong.

**Test.** `a_send_marks_what_was_printed_after_a_message_that_a_block_has_hidden`.

**Cost.** Until the hidden message is read, each answer saves one more setting. A device of 0.4.0 still counts those messages as unread.
