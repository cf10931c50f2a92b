# A send marked as read what a kill had cost at the end of a block

**Found by** a model that tested the command line's answers.

**How it showed.** A `sync` was killed while it printed what a block had set aside. The next named one message in `missed`, and printed the rest. A send then marked that message as read.

**Cause.** [Missed messages](bug-0.4-send-reads-what-was-never-printed.md) were noted in the same span as those that the block had hidden. Printing the last of those cleared the whole span.

**Fix.** Missed messages have a row of their own, which the end of a block leaves alone.

**Test.** `a_send_does_not_read_what_a_kill_has_cost_at_the_end_of_a_block`.

**Cost.** A send reads one more row of its cache. We did not time it.
