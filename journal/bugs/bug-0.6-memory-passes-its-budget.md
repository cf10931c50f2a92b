# A small node took twice its memory budget

**Found by** a model that tested load.

**How it showed.** With `memory_mib = 128`, a node took up to 290 MiB in an overload, and 232 with a bucket.

**Cause.** Several bounds were constants, fixed costs were not counted, and long blocks pinned the allocator's pages.

**Fix.** [One budget](../decisions/one-budget.md).

**Cost.** Below 384 MiB the caches are smaller, by half at 128. Open appends take a 16th of the budget in place of an eighth.

**Test.** `the_caches_and_the_queues_of_any_overload_add_up_to_at_most_a_quarter_over_the_budget`, `long_journals_that_many_accounts_ask_for_and_never_read_hold_bounded_memory`. Neither was run without the fix.
