# A cluster's only founder serves alone on a disk from before the cluster grew

## How it showed
An independent model tester found it, on real processes. A cluster had grown from one node to three. The first node rebooted on a snapshot from its days alone, while the others were paused for 5 s.
It called 11 and 12 messages saved in two runs, and those were lost. With the others running, they called it within about 150 ms, and three runs lost nothing.

## The cause
After a reboot, a sole voter waits until it has heard every node in its map. That map names no other node.

## The fix
Once a node's disk knows of another node, the file `joined` beside its settings says so, before any peer hears of that write. After a reboot, a disk that knows of no other node,
beside that note, is an old one. The node then acts as it does when its counter shows the same: it waits for its fellows, or for `cluster trust-disk`.

The first version left the map out of that test. It would then have called old every disk of 0.2.0 that an operator had gone back to after a trial of the upgrade, since those know of no incarnations. That was seen by reading.

## The tests
`a_sole_founder_that_reboots_on_a_disk_from_before_it_had_fellows_waits` was expected to fail until then. `a_sole_founder_whose_old_disk_was_trusted_needs_no_second_word` shows that the wait ends for good,
and `a_folder_remembers_across_reboots_that_its_node_has_had_fellows` covers the file. The case was staged again on real processes. It lost three saved messages without the fix, and with it the node saved none while it was alone.

Another independent model tester broke the fix with a snapshot that 0.2.0 had written. Such a disk has no incarnation, so it was taken for another disk, and not for an old one.
`a_lone_disk_of_the_earlier_format_waits_if_its_node_has_had_fellows` shows that it now waits too. With one replica, that tester also saw an old disk serve alone after the cluster had shrunk to one node and grown again, or had grown and shrunk under 0.2.0.
Those were not fixed. Only the counter protects a shard with one replica.

## A disk that had been trusted
The note exempted any disk that had once been found old, or else an operator who had trusted it would have had to do so after every reboot. So a disk that was trusted while its cluster had one node later served alone.

A flag on the disk, for having seen the note, would fail again at the next growth. The note is now a count of *meetings*, which rises whenever the disk first hears of a node. A lone disk with a lower count is an old one, and then counts on from the note.
So it is caught once, and every earlier copy of it is caught too. By reading, that also covers a cluster that shrinks to one node and then gets a new one.
`a_lone_disk_that_was_once_trusted_waits_if_its_cluster_has_grown_since` fails with the exemption put back. A lone disk that 0.3.0 caught by the note needs the word once more, if its machine reboots during the upgrade.

## What it cost
Each node writes one more small file, whenever it meets a new node. The counter in shared memory has one more byte.

## What is left
If the whole machine is put back, it holds exactly what a cluster of one holds after a power cut, and that must serve without an operator. So no fix is possible for that form.
`limit_a_sole_founder_whose_whole_machine_is_from_before_it_had_fellows_waits` shows it.


## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.
