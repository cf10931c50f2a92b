# A first backup with an unreadable object was called unfinished

**Found by** a model that checked fixes. It was never released.

**How it showed.** The backup said that it had all but one piece. `verify` and `copy-backup` then refused it, saying that it had not finished copying the files.

**Cause.** The run failed for the unreadable piece before it had noted how far it had copied.

**Fix.** It notes that first, and then fails.

**Test.** `sending_a_file_again_mends_an_object_that_garage_has_damaged`.

**Cost.** None.
