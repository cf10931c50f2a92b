# `cluster wait` called a dead cluster whole

**Found by** a model that tested the operator's tools.

**How it showed.** A wait lingered for an unused token, and all nodes died meanwhile. It exited 0 when its time was up.

**Cause.** It kept the last look that had succeeded, and a look that failed did not clear that.

**Fix.** Each look begins by forgetting the one before, so only the last decides.

**Test.** `a_wait_that_lingers_for_a_token_fails_if_the_nodes_die_meanwhile` in `admin/src/operator/wait.rs`.

**Cost.** None.
