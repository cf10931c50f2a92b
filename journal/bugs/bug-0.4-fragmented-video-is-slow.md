# The page took 20 s for a fragmented video of 9 MB

**Found by** a model that tested the fixes for [places in files](bug-0.4-places-in-files.md). Version 0.4.0 took 1 s.

**Cause.** The page shows the device a MiB at a time. If that ended inside a fragment's pictures, the device took only its first box, so each of 500 fragments cost two such exchanges.

**Fix.** A span ends with the last whole box.

**Test.** `a_span_takes_all_the_whole_fragments_that_it_is_shown`, in `client`.
