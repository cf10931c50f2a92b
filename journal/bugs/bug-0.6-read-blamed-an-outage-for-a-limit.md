# `read` blamed an outage for a limit

**Found by** a model that kept a record, with `limits_give_wrong_answers --read`.

**Cause.** Every refusal of a read mark that may pass became "unconfirmed".

**Fix.** A limit is named, and `read` then exits 3. The mark still counts on this device, and is saved once the limit allows.

**Test.** `a_read_mark_that_a_limit_refuses_names_the_limit`. It was written with the fix, and the script showed the failure.
