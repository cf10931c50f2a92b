# Old nodes that outlived a restore went on saying `saved`

## How it showed
One node of three was lost and two were frozen, so `cluster restore` went ahead, onto the lost node's address and two new
ones. The two woke, formed a majority, and saved messages that the restored cluster never had.

## The cause
One authority signs for a cluster and for all its restores, and a certificate named only a node's number. The old nodes
dialled the reused address, found "not node 1", and logged that. `restore` took any failure of `status` for "all stopped".

## The fix
A node's certificate now names its era. A node that dials one of its cluster's addresses and meets a later era stops at
once, with no hand-over, and writes `barred` beside its settings so that no restart brings it back. `restore` asks all
old and new addresses before and after it verifies the backup, and names the old nodes that neither answered nor refused
the connection.

| Option | Why not |
|---|---|
| Say the era in the greeting | Any removed node could then claim a later one, and stop the cluster. |
| Stop for a *caller* of a later era too | A token of a restore that was given up could stop the cluster from anywhere. |
| Have the restored cluster dial the old addresses | A drill on spare machines would stop the real cluster. |
| Stop only once the new nodes have founded | The old ones would go on saving what is about to be lost. A stop can be undone by deleting a file. |

## The test
`old_nodes_that_reach_the_restored_cluster_stop_for_good`, on real processes.

## What it cost
A further name in each certificate, and a changed greeting between nodes. Certificates from 0.2.0 name no era and still
work: such a node goes by its map's era.

## Still open
An old majority that reaches no new node can't know of the restore, and still saves for devices that have not yet met the
restored cluster. So does one that has just woken, until its next dial, which is 0.1 to 2 s away. No message can reach
it, so only leases that a restore waits out could close this, and they would stop a sound cluster whenever the
operator is away. A device that has signed in to the restored cluster refuses the old nodes.
