# A bucket's hole went unnoticed when its writer had died

**Found by** seed 9358 of the simulator's mode `bucket` at `5eabd75b`, and no other of 1,600.

**How it showed.** The bucket lost power, and lost objects that it had confirmed. Their writer was killed before it looked at them again. Afterwards one shard's backup lacked a pack in its middle, so it could not be restored, while the nodes said that it kept up.

**Cause.** A new leader's scrub is what finds the last leader's losses. It read the layers' links, and left their writes to the next fold. That was enough while a layer's link and its writes were in one pack. But writes that don't fit go ahead in packs of their own, and nothing read those for up to ten minutes.
We had guessed that the leader checked the chain too early. It checked at the right time.

**Fix.** The scrub begins with the packs in which the shard has writes and no link. So it now reads from every object that the head leads to.

**Cost.** A read of each such pack after an election. Only a burst of over 1.5 MiB in a second makes any.

**Test.** `a_new_leader_finds_a_lost_pack_that_has_no_link`, which we saw fail. The seed passes with this fix on its own commit.
