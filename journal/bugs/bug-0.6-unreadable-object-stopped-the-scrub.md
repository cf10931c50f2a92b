# The scrub never found a flipped bit in MinIO

- **Found by:** a model that tried public bug reports.
- **How it showed:** `status` exited 0 while `verify` failed and named no object.
- **Cause:** MinIO breaks off every read of a damaged object. The scrub repeated that read for good, in silence, and kept its turn.
- **Fix:** An object that keeps failing while another is served is damaged. See [the decision](../decisions/an-untrusted-store.md).
- **Cost:** It takes about 7 s to say so.
- **Test:** `an_object_that_keeps_failing_while_others_are_served_is_damaged`. It was written after the fix, and was not run on the old code. The finder's script failed before, and holds now.
