# Deleting the cache made wake-ups unreadable

**Found by** a model that tested the browser.

**How it showed.** `wakeups open` failed after `cache/` was deleted, even for the alert of the device's own removal.

**Cause.** The subscription and its private key were in the cache, although nothing can rebuild them.

**Fix.** They are in the vault, as is the note that wake-ups were turned off. The row of 0.4.0 moves there when it is first read.

**Test.** `a_subscription_of_0_4_0_comes_to_outlast_the_cache`.

**Cost.** Two more local reads for each look at the subscription.

**Left open.** A model that checked this fix found that the row of 0.4.0 stays in the cache of a home that only sends, since a send does not read it. No fix was tried, and no test shows it.
