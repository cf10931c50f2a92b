# A throttled bucket took no large file

**Found by** a model that tested assumptions about other systems.

**How it showed.** With half of all requests refused, a file of 100 pieces was never saved.

**Cause.** The check of a file's pieces dropped all its answers at the first failure.

**Fix.** It keeps them, and repeats only the failed questions. It gives up once as many have failed in a row as it asks
at once, so a dead store is reported as quickly as before.

**Test.** `a_large_file_is_checked_in_a_bucket_that_refuses_every_second_request` in the simulator.

**Cost.** None.
