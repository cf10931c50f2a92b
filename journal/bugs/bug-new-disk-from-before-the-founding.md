# Disks from before the founding pass for whole

## How it showed
An independent model tester found it, on real processes. Two founders' data folders were copied before the third had joined. Later the two saved a message that the third missed, and were put back to those copies, with no reboot.
Both logged that their disks were old, and yet every shard went on without the message, and `cluster status` exited 0. They should have waited for an operator, who may still have had the newer disks.

## The cause
The cluster's charter names the founders' disks, so each node founded its replicas again under their first ids. A new replica counts as whole in the present incarnation, and so these did not count as old.
The rule for a power cut, by which replicas go on if all answer and none is known to be old, then cleared them.

## The fix
A disk that is known to be old founds replicas that are whole in none of its incarnations. They are then just like those of a copy from right after the founding: one catches up, and a majority waits for an operator.

Founding nothing on such a disk was the other choice. But a disk can be found old before a true founding, too, and a shard that no node has founded can't be revived by `cluster trust-disk`.

## The tests
`two_disks_from_before_the_founding_wait_for_an_operator` fails without the fix. `one_disk_from_before_the_founding_catches_up` shows that one such disk still needs no operator. In the tester's script, the shards now wait and `sync` exits 4.

## What it cost
If most of a shard's founders are put back to earlier copies and are caught at it before the cluster is founded, the new cluster needs `cluster trust-disk`.
