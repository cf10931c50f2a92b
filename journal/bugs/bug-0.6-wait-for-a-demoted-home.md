# `cluster wait` did not return after a restart

**Found by** the model that ran the full size, where it had not returned after 80 s. On six noisy machines it took 33 s.

**Cause.** It waits for the devices that are to go back to their homes, and counted those whose home was up but demoted. Some node always was. On the six machines, the restarted node was itself demoted for its 30 s. That is by their logs and by reading.

**Fix.** Devices of a demoted home are not counted, and [noise demotes far fewer](bug-0.6-sound-nodes-stayed-demoted.md).

**Cost.** The next node may be stopped while it holds a demoted node's devices.

**Test.** `a_cluster_is_at_rest_although_a_demoted_node_has_devices_elsewhere`, which was written with the fix.
