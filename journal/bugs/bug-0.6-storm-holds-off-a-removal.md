# A storm of returning devices held off a removal

**Found by** a model that tested load. While 12,600 devices returned to a node with one core, `device remove` gave up after 10 s, and the thief sent on.

**Cause.** A removal had no priority until it had signed in. It waited for its address's place, for its handshake's turn, for its socket to be read and in the queue of sign-ins, each time behind the crowd.

**Fix.** The hello and the calls say that they are urgent, and [each of those lines has a reserve](../decisions/one-class-from-end-to-end.md). In that script, all ten removals of two runs were confirmed within about 2 s.

**Cost.** Whoever watches the line can see that a removal or a recovery is under way, if it needs a new connection.

**Tests.** `an_owner_who_connects_behind_a_storm_has_removed_a_thief_within_two_seconds`, `behind_a_crowd_from_its_own_address_a_few_urgent_devices_pass_and_the_rest_hear_that_they_wait`, and `urgent_callers_get_every_other_turn_and_one_place_for_each_address`. None was run on the old code.
