# `watch` called a send refused that was then saved

**Found by** a model that reviewed the design, and shown by `watch_without_files_calls_a_saved_send_refused`.

**Cause.** A folder of marks that could not be read counted as empty. So did the folder of overdue sends.

**Fix.** Both give an error, and a refusal is held back until the marks can be read. The five owners of a send remain.

**Test.** `no_refusal_is_final_while_the_marks_of_running_commands_cannot_be_read` and `sends_that_cannot_be_read_are_not_taken_for_none`. They were written with the fix, and the script showed the failure.
