# A `history` that printed nothing marked messages as read

**Found by** a model that tested devices, with `failed_history_marks_messages_read`.

**Cause.** It noted what it had listed once the lines were queued.

**Fix.** It notes that once the last line has been written out.

**Test.** `a_history_that_was_not_written_out_marks_nothing_as_read`. It was written with the fix, and the script showed the failure.
