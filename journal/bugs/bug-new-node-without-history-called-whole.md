# A node that has lost its history is called whole

## How it showed
An independent model tester found it, on real processes. Three nodes held 6,000 messages. Each in turn was stopped, started without `data/state/history`, and waited for with `cluster wait`, as the manual says.
Each wait ended in 0.5 s, `cluster status` exited 0, and the health checks passed, while 10 to 19 of that node's 402 runs were back. After the third node no message could be read, and `status` still had nothing to say.
Version 0.2.0 lost nothing in the same script, since it copied the whole replica within the script's pause of a second.

## The cause
Damaged history is repaired one run at a time while the replica goes on voting, and only a metric told of that. The node also knew only of the one run that a read had just met.
So no state said "this replica is not known to be whole".

## The fix
A replica that has shown damage is a *suspect* until the scrub has read all of it, which goes ahead of the usual pass. A second damaged run makes suspects of all the node's replicas.
So that lost files need no read to be found, a replica is also a suspect if its files, when it is opened, are shorter than what its layout says was written. That test still fires after a restart in the middle of such a repair.

A shard with a suspect counts as short of a replica, so `cluster wait` waits, `cluster status` exits 4 and says why, and `safe-to-stop` fails on every node in reach. After a start, `ready` waits too.
Nothing that steers votes, leaders or moves has changed.

Some damage can never be repaired. Once a run has been asked for in vain for 10 s, the node says so and no longer holds `ready` back, or one lost run would take every node from its load balancer.
`cluster remove` does not count suspects either. `cluster wait` does go on waiting, and prints the cause: the repair of that replica's other runs is held up too, so the next stop could still lose some.

## What else was considered
The tester proposed to report a replica for a second or two after each repair. The scrub reads 10 MB/s, so 20 MB of sound data between two damaged runs would have outlasted that.
Refusing to start without the folder would have missed a single lost file, and would have turned a repair that needs no operator into one that does.

## The tests
The tests are in `crates/replica/tests/sim/lost_history.rs`. `a_rolling_restart_that_drops_each_nodes_history_loses_nothing` and three more failed without the fix. They cover a file that lacks one byte, files of zeros, and history that no node has.
A fifth shows that a sound node is no suspect after a restart. `a_voter_with_damaged_history_holds_up_a_wait_but_no_removal` covers the operator's side.
In the tester's script, each wait now took 13 to 18 s, all 402 runs were back by then, and all 6,000 messages were read at the end.

## What it cost
After one flipped bit, `cluster wait` takes as long as reading that replica at 10 MB/s, and after two as long as reading the whole node. If the damage is found as the node starts, it is not ready for that long either.
Opening a replica lists its folder of history. A node's status has one more field, `damaged_histories`.

## Its limits
Wrong bytes in a file of the right length are unknown until a read meets them, and a node that restarts has to meet them again. The same goes for a lost file that 0.2.0 wrote, if it was lost before 0.3.0 first wrote to that replica.
The repair is no faster than it was, so a node that has lost much history is whole sooner if it is started with an empty data folder.
