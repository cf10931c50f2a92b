# Short commands ended before they gave lost changes back

**Found by** a model that checked a record of requests against the promises. After a restore, a repeated `device approve` said `done` and added no one. `status`, `proposal list` and `device log` connected, and left a lost removal lost.

**Cause.** These commands answered from the device's own journal, which keeps lost facts. Giving back ran in the background, and the process ended first.

**Fix.** They give back what is lost, and check in, before they answer. A change that was already in the journal is not called done while the cluster lacks any of the device's facts.

**Tests.** `a_command_that_only_reads_gives_a_lost_removal_back_before_it_ends` and `a_repeated_approval_is_done_only_once_the_lost_link_is_back`. **Cost.** The first command after a restore takes longer.
