# A cluster's only founder serves alone on a disk from before the cluster grew

## How it showed
An independent model tester found it, on real processes. A cluster had grown from one node to three. The first node rebooted on a snapshot from its days alone, while the others were paused for 5 s.
It called 11 and 12 messages saved in two runs, and those were lost. With the others running, they called it within about 150 ms, and three runs lost nothing.

## The cause
After a reboot, a sole voter waits until it has heard every node in its map. That map names no other node.

## Still open
`known_issue_a_sole_founder_that_reboots_on_a_disk_from_before_it_had_fellows_waits` shows it. We only reasoned, and built no fix.

If the whole machine is put back, it holds exactly what a cluster of one holds after a power cut, and that must serve without an operator. So no fix is possible for that form.
If only the data folder is put back, a note beside the node's settings could say that it has had fellows. That would be a new stored file, and a new reason for a replica to wait, which must end when a cluster shrinks to one node again.
It remains to be tried.
