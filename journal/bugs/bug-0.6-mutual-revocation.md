# Two operators who revoked each other were both out

- **Found by:** a model that tested 0.6.0 before its release.
- **How it showed:** Each revocation reached another node first, and both counted.
- **Cause:** Nothing ordered them, and a node checked its caller and added her lines in two steps.
- **Fix:** Every command offers its lines to the lowest-numbered node that answers before any other, and a node checks and adds under one lock. Two operators who reach different nodes can still both be out.
- **Cost:** One more call for each revocation.
- **Test:** `of_two_operators_who_revoke_each_other_at_once_one_is_left`. It was written after the fix, and shows the race only on some runs.
