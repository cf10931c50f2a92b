# Checks approved the step that lost a file

**Found by** a model that tested files from end to end.

**How it showed.** There were four ways. `/health/safe-to-stop` said 200 on the node with a file's only copy. During the
switch to a bucket, `cluster remove` retired silent nodes that had the only copies. A disk of files that was emptied
under a running node counted as whole. And `wait` passed just after a restart, while the node lacked every new piece.

**Cause.** Each check was a list of objections, so whatever nobody knew counted as safe. A node judged only its own
pieces. With a bucket it never looked at any. It trusted its progress in memory, and a log's end that was up to 100 ms old.

**Fix.** One rule, in `files/src/holding.rs`: a home holds a shard up to a position once it has seen each piece up to there, on the disk
that it has now or in the bucket. A report reads the logs' ends from the replicas as it is made, and names them. `safe-to-stop` asks
each fellow home whether it holds those ends. `remove` lets a silent node go only if a home that stays vouches for the furthest end that
any knows. If the replicas' ends differ, the operator's commands look again, and a home that is still behind the first look is short.
A mark beside each shard's pieces shows a swapped disk.

**Options.** Short shards could travel in heartbeats, but a heartbeat's word is older than the question, which was the fourth fault.
The map could record which nodes have emptied their disks, but that needs a new format, and mends only the second. Neither was built.

**In an upgrade.** A node of 0.4.0 can't answer the new call. Counting it as unknown would keep an upgraded node from ever stepping back,
and leaving it out, as we first did, approved stopping the node with the only copy. So `safe-to-stop` asks it for each piece, with calls that it knows. Each check spends up to 2 s on that, and the next goes on from there, unless that node has restarted.
That reads each piece once, and only if someone asks. A loss on that node after it has shown a piece is not noticed. `an_upgraded_node_may_stop_only_if_the_nodes_of_0_4_0_reach_their_files` shows the check.
 `wait` reads its report as before. Its word on a bucket counts for nothing, as it never looked.

**Tests.** `no_node_may_stop_while_a_new_disk_of_another_lacks_pieces` and `pieces_that_vanish_under_a_running_node_are_missed_and_fetched_again`
in the simulator lose each node's pieces as soon as the check allows it. `admin/src/operator/holdings.rs` enumerates the homes' words beside a silent node.

**Cost.** `safe-to-stop` makes one call to each fellow home, and says 503 more often. With a bucket, each home sends one `HEAD` for each new piece,
and another in each scrub, at ten a second. A bucket that is out of reach can now make shards count as short.
