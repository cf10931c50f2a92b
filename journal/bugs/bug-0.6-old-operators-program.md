# An old operator's program was not refused

**Found by** a model that read the journal.

**Cause.** The operator's connection carried no version.

**Fix.** A node refuses an order that changes something until the caller has said that it speaks the active version. A program says so only when it is refused, so looks and nodes of 0.6.0 cost nothing more. Each connection that changes something takes two more round trips.

**Test.** `a_program_that_names_no_version_may_look_but_changes_nothing`. It was written with the fix.
