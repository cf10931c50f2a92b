# A warning or a line counted as shown too early

**Found by** a model that tried to break the fixes for killed commands.

**How it showed.** A warning whose write had failed was never repeated. No command warned while `send --lines` ran the device. A send marked the line of a killed `sync` as read.

**Cause.** The write's error was dropped. An owner hid all earlier warnings from a process that joined. The home's place includes a line that is being written.

**Fix.** Each warning needs its own receipt. An owner hides only those that the device no longer keeps. An abandoned line counts as unprinted until a reader has named it as missed.

**Test.** `the_warning_of_a_restore_outlasts_a_failed_write_and_a_silent_owner`, and `a_line_whose_reader_dies_is_named_until_that_is_told`.

**Cost.** None that was measured.
