# One long text threw a large group off

**Found by** a model that tested load.

**How it showed.** Fourteen texts of 60 kB to 3,000 devices that read at once disconnected them 15,000 times.

**Cause.** The one frame was charged in full to each device, and the budget was enforced before most had been written to. A front's link also ended any stream that had not moved for 0.1 s, even one that waited for the link.

**Fix.** [Shared frames](../decisions/shared-frames.md) count once, and cost no one a connection. Past the budget a node first writes what it can. A link ends only a stream that has stalled by itself.

**Cost.** A large group's pushes come after everyone else's. A link may hold twice its budget for 0.7 s.

**Test.** `a_long_text_reaches_a_group_whose_copies_would_pass_the_nodes_budget`, `a_little_past_the_budget_readers_that_are_only_slow_stay`. Neither was run without the fix.
