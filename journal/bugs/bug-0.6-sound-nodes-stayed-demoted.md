# On noisy machines, a fifth of the nodes stayed demoted, and their devices kept moving

**Found by** the model that ran the full size.

**Cause.** A peer's stalls counted from twice the median link's, which the worst few of many machines always pass. Each was then emptied at 500 devices a second, and seven of them make the 3,300 that were seen.

**Fix.** [A peer must stand out from the worst node that would stay in use](../decisions/judging-noisy-nodes.md), and slowness no longer moves a crowd's idle devices. A link that often stalls may be quiet for longer.

**Cost.** A machine that is two or three times as noisy as the next keeps its work, which raised the simulator's p99 by a quarter to two thirds. A frozen node on a noisy link is given up after up to 900 ms.

**Tests.** `uneven_noise_demotes_no_one_and_hides_no_late_node`, `a_node_that_often_stalls_may_be_quiet_for_longer_than_a_steady_one`, `a_node_whose_own_line_stalls_briefly_gives_no_zone_up` and `a_node_that_stays_late_keeps_its_idle_devices_and_holds_up_no_message`. They were written with the fix. The sweeps beside them ran with the old rules too.
