# One thin link between two nodes stopped the sends of devices at its end

**Found by** a model that tested delivery.

**Cause.** Its frames came many seconds late, but kept coming. So neither node was silent, and only one peer found the other slow, which demotes no one.

**Fix.** A link whose round trips all take over a second, while the other links of both ends are quick, counts as cut. Both ends then hand over what they lead, as they already did for a cut.

**Cost.** The link empties once they have, so it is tried again after 30 s, and then ever less often. Each try stalls those devices for some seconds. A link that is late by less than a second is still used.

**Tests.** `both_ends_of_one_clogged_link_hand_over_until_it_has_long_been_clear` and `a_node_whose_links_are_all_clogged_costs_no_other_its_shards`, which were written with the fix. The tester's script on real processes now holds.
