# Pulses hid a link whose calls no longer arrived

**Found by** a model that tested limits. No release has this bug.

**How it showed.** While `watch` ran and the path to one node lost large packets, sends and removals failed for 30 s, with two sound nodes in reach.

**Cause.** A [pulse](../decisions/pulses.md) counted as the answer to a ping, although it comes unasked.

**Fix.** While a call or a ping is open, a pulse only keeps the device from saying that it is offline.

**Cost.** A watching device pings during a slow call as often as any other.

**Test.** `pulses_do_not_keep_a_link_whose_calls_no_longer_arrive`, which was not run without the fix.
