# The operator's folder lost its live cluster

## How it showed
After a restore that was never carried out, or with a copy of the folder from before a restore, `status` and `backup` said
"another node is at its address". A further `restore` then went ahead beside running nodes. In 0.2.0, moving all nodes one
at a time lost them too, which had since been fixed.

## The cause
The roster was taken for the truth. `restore` gave the old nodes up at once, and a report from a node with an unexpected
number was thrown away. The guard in `restore` read that error as "nothing runs".

## The fix
Any node of the authority is a way in. The operator takes the newest map of the latest era that any address shows,
corrects the roster from it, and asks the nodes that were news. That one rule also covers moved nodes and nodes that
another copy of the folder added. A restore is only *pending* until a map of its era is seen, and both sets of addresses
are asked meanwhile. Once an era has been seen, nodes of earlier ones are named as such, and never followed.

The guard no longer goes through `status`. It refuses if anything of this authority answers at an old or a new address.

## The test
`the_operator_keeps_the_cluster_through_a_restore_that_is_given_up_or_that_it_missed`, on a real process.

## What it cost
`roster.json` has two optional fields more. A pending restore's addresses stay in `cluster.json` until the next restore.

## Still open
If the folder *and* the backup are both from before an earlier restore, and no node answers, nothing can say that this
restore is the second. It gets a later era, by the clock, but the same count. A device that saw the lost restore can then
give a message another `seq` than a new device does.
