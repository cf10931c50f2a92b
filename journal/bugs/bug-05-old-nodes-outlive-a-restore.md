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

## The moment after waking
Old nodes that woke or started saved messages until their next dial, which was up to 2 s away, and for up to 50 ms
after they had decided to stop. Now the core asks before each round of outputs whether it has just started or has missed
4 s, which is how long `restore` waits for a frozen node. If so, it first looks at the certificate at every peer's
address. The look opens no link, and needs only the other side's front threads, so nodes that start together don't wait
for each other. Dialling sooner would only have made the race shorter.

`old_nodes_that_wake_after_a_restore_save_nothing_before_they_stop` and
`old_nodes_that_start_after_a_restore_stop_before_they_link` both fail without the look.

It costs one handshake with each peer at a start and after a freeze. If a peer's address is silent, as with a machine
that is off or frozen, the node serves 2 s later. An address that refuses the connection costs nothing.

## Still open
An old majority that reaches no new node, or none within those 2 s, still saves for devices that have not yet met the
restored cluster. No fix can close that and keep a sound cluster serving: those nodes see exactly what they would see if
a minority had died and the operator were away. Leases that a restore waits out would stop the cluster whenever the
operator is away. So the operator must [declare silent nodes off](bug-0.4-operators-word.md).
`limit_old_nodes_that_were_falsely_declared_off_save_nothing` shows what a false word does.

The three days in which lost changes come back used to begin by the operator's clock. That is [fixed](bug-new-clocks-shorten-the-wait.md).

## Attempts to break it
- A restore from an old folder and an old backup counted fewer restores than one before it, so a left-over node of the
  *earlier* restore stopped the later cluster, and devices refused it. Eras are now ordered by their time, and a restore
  never takes a time before one that it knows of. `a_restore_that_knows_of_no_earlier_one_is_not_stopped_by_their_nodes`
  shows it.
- `restore` went ahead beside running nodes of 0.2.0: see [bug 35](bug-35-operator-loses-its-cluster.md).
- A send that was refused because every node in reach was retired blamed the network. It now names the cause.
- The look itself caused a hang. Its 2 s counted towards the next absence, so beside a silent peer, a node that ran for
  1.5 s and stalled for 3 s, over and over, looked for ever, and never read a SIGTERM. No send was saved in 25 s, where the
  build before the look saved one at once. A stall also used the 2 s up, so a look could end before it had seen anything.
  The wait is now eight steps of 250 ms, and only a gap of 4 s between two of them starts it again. A node that has been
  signalled stops instead of starting again. `short_stalls_neither_repeat_a_look_nor_use_it_up` and
  `a_node_that_freezes_in_every_look_can_be_stopped` show it.
- One cost stays. Beside a silent peer, a node that freezes for 4 s again before it has run for 2 s serves nothing until
  that ends. Each such freeze could hide a restore, and a shorter look after it could miss the new node.
- With the look in steps, the lab's fault tests passed, and so did `check local` and `check mishaps`, in which all devices
  agreed within 7 s of each heal that was left to finish. `check restore` failed at a load of about 230 on 32 cores: 9 of 1,126 early
  sends took over 2 s, and up to 3.1 s. No peer was silent then, and the five that it listed began over 20 s after any node had
  started. The same program passed at a load of 70 to 100.
- Beside a frozen peer, we sent SIGTERM to a node that ran and stalled by turns. With 0.3 s and 4.2 s, and with 1.5 s and 3 s, it ended within
  two turns. With 0.05 s and 3.5 s it was still there after five, since each stall uses one of the eight steps, and ended once it ran. No message was lost.
