# A repeated closing lost to an earlier reopening

**Found by** a model that tested the operator's tools. An account was closed, a `reopen` from another copy of the folder failed, and the account was closed again. When that copy later repeated its decisions, the account was open.

**Cause.** A repeated closing amended the first and kept its time, and the latest time counts.

**Fix.** A closing has a second time, that of its last repeat, and decisions are ordered by that. Simply giving it a new time was rejected: groups know a closing by its first time, and after a restore
would take the repeat for another closing, which crosses a later joining. Nodes of 0.4.0 would order the two differently, so the field is written once version 5 is active.

**Test.** `a_repeated_closing_outranks_a_reopening_that_had_not_arrived`. **Cost.** A repeat rewrites one row in each shard.
