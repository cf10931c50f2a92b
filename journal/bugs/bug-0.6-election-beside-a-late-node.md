# An election that needed a late node's vote took 1.5 s

**Found by** a model that worked on returns, when a change moved the simulator's draws.

**Cause.** A candidate allowed for its voters' disks, but not for their links. With a voter 150 ms away, it began each next term before the vote could arrive, until its waits had doubled enough.

**Fix.** It also allows two round trips to the quickest majority.

**Cost.** A vote that is really split there is repeated that much later.

**Test.** `an_election_that_needs_a_late_nodes_vote_takes_one_term`. `a_standby_that_stays_on_a_late_node_takes_over_from_one_that_freezes` had failed without the fix.
