# The backup as a witness

## The problem
A model review confirmed a removal beside a running follower, put every disk back, and started the nodes as after a reboot. The follower
printed `forked` and copied the old state. `cluster status` exited 0, and the removed device read a new message. The cluster had the evidence, and
ignored it. With the follower paused, a link, a decline, a policy, a block and an addition to a group all succeeded with no warning.

Our earlier proofs that old disks look like a power cut had listed the nodes and the devices as the only witnesses. They overlooked the follower.

## Every change waits
The client holds back the reply to a change until a cut that began after it is saved. One table, in `confirm.rs`, names the commands that wait, so their own
code knows nothing of it. A wait in each of the node's plans would have missed settings and groups, whose changes are entries that the store can't read.

Rotations and messages don't wait, since losing one readmits no one. Nor does a sign-up: a lost account returns from its device, and the account's first change waits for both.
That wait exposed a race, in which a new device called itself caught up before it had fetched its checkpoints. `6d3f985` mends it.

## Where the check lives
| Option | Verdict |
|---|---|
| Nodes refuse devices until the follower has taken a cut. | Not built. A shard could elect a leader that had never rebooted, so every gateway would need to hear of the doubt. Elections would also use the lost terms and indexes again, and only hashes could then show the fork. |
| Any fork stops the whole cluster until the next era. | Not built. Three old disks among 24 would stop everyone, and a cut would need an era for each shard, since one that is left behind keeps entries of the era before. |
| **The follower is one more party that a replica in doubt must hear.** | Built. |

A replica reaches the check only where no fellow can vouch for it, so one node's reboot costs nothing more. No election has been held by then, and comparing one position is enough.
A forked replica counts as an old one. Waiting, refusing its vote, healing from whole fellows and `trust-disk` then all work as they did.

Three details took thought.

- **Only a follower's first word counts,** and the replica then asks its fellows again. With the latest word, a slow replica would compare new cuts with old answers, and find a fork in a sound shard.
- **Terms say whether a loss was accepted.** `trust-disk` makes terms leap, so a cut from before the leap stops nothing. The follower needs no message about it, and may be dead meanwhile.
- **A late word names a leader and a term,** and travels in the marker, ahead of all else. Were it sent to each node alone, the first replica to stop would be vouched for by the other two.
  Were it about the shard, one sole founder on an old disk could stop the sound replicas.

The simulator found one thing that we had missed. The last marker of a follower that outlived a restore made the new cluster expect a backup, and wait 8 s for it. Markers now name their era.

A follower no longer copies a forked shard until the loss is accepted, so the folder to restore from is the usual one.

## Single backups
At first a single backup accepted any fork, and only set the old cut aside. That took the evidence out of the folder, so a later follower stopped nothing.
Now nodes take word of a fork from any backup of their era. A single backup does not fail at the first fork, since the word travels in the next marker, and a shard with a trimmed log
shows its fork a second later. It fails once every shard has either agreed with the folder or been told to stop.

It still does not end the wait after a reboot. Its folder may be a day old, and its word would let shards vote before the follower had spoken.

## What it costs
After a power cut, shards wait for the follower's next round, which is 200 ms away, or up to 5 s while its old connections time out. If the follower is dead they wait 8 s. A disk that knows of no follower waits 1 s,
since it may be from before the first one began. A follower that comes after those waits stops the shards then, and what they saved meanwhile is lost by a restore.

It replaced less code than we had hoped. The note that a node has had fellows, and the devices' handling of a rollback, are all that a cluster with no follower has, so they stay.
Such a cluster's changes also say nothing of a backup, although the review proposed a warning: it would be on every change of every trial cluster, and users would learn to pass over it.

## The tests
`crates/sim/tests/cluster/witness.rs` and `backed_up.rs` have the stories. `check/drive/rollback.py` plays the first on real processes.
With the check switched off, five of the six stories in `witness.rs` fail. The sixth is the plain power cut.

A separate checker played it under load and churn, with snapshots over 8 s old. Version 0.3.0 broke 13 of its promises: 336 saved messages were lost, and a removed device read and sent.
This code broke none in that fault, on three nodes and on five.
