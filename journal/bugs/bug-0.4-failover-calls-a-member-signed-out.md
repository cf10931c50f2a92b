# A paused node made a sound device look removed

**Found by** a model that tested gateways under random faults.

**How it showed.** After a node froze for a second, `sync` or `proposal list` exited 3 with "sign in with a member
device first". Scripts take that code to mean that the device is removed or barred.

**Cause.** The session put the standby's link in place before the rest of the device had heard that the old link was
gone. Code that handled a lost answer still believed itself signed in, and made its next call, which left on the new link
ahead of the sign-in. The node's denial was taken as final.

**Fix.** Both halves are in the session, so they hold for every caller. A call that is made before its caller has heard
of the new link ends as not sent. And "not signed in" on a link whose latest sign-in has not been welcomed is passed on as
an outage, so the call is made again. That also covers a call that waits at the node while a repeated sign-in fails.

**Test.** `a_call_that_is_made_before_the_old_links_end_is_heard_of_does_not_take_the_new_link` and
`a_call_that_finds_its_link_signed_out_may_be_made_again`, in `crates/client/src/session/tests.rs`.

**Cost.** Such a call waits for one short backoff.
