# A blocked sender's message held back everyone

**Found by** a model that checked a record against every promise.

**How it showed.** With the shard of the settings down, `watch` printed nothing after one message from an account whose block was in doubt.

**Cause.** The reader could neither print that message nor pass it over, so it stopped there.

**Fix.** It sets the message aside, in whatever conversation, and prints it if the block turns out to have ended, or ends later.

**Test.** `a_block_that_is_in_doubt_holds_back_no_one_else_and_loses_nothing`.

**Cost.** An unblocking prints those messages even in a shared group.
