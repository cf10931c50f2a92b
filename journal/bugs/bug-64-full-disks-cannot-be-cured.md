# Full disks could not be cured by adding nodes

## How it showed
1. `cluster remove` of one full node never ended, though a new node had room.
2. Three nodes hold the same data, so they fill together. New nodes then never joined.
3. After one restart in a full cluster, reads and backups stopped too.

## Causes
1. A leaving voter was removed only if all voters kept up, itself included, and a full one takes no entries.
2. The map's entries were refused like messages, a full leader changed no members, and full followers dropped every entry.
3. A new leader serves once its first entry is committed, and full followers dropped that too.

## The fix
A voter leaves once the others keep up, or if it is full and behind.

A leader's claim says when the voters with room are no majority. It then takes no commands, so what is left in its log is small,
and a full follower takes all of that out of its reserve. It stops after a quarter of the reserve, or when a write to its log
fails for want of space, and its heartbeats say so. The map takes changes, and leaders change members, until then. A full leader
hands a shard over with the help of full voters only if the map has moved that shard away.

## Options, and a wrong guess
- *Let only empty entries, changes of members and the map's entries use the reserve.* Disks fill under load, so commands that were
  under way lie ahead of those in the log, and a follower can't skip them.
- *Let a full follower take anything, up to a bound.* The first node to fill would spend that on ordinary traffic.
- We first let every hand-over count on full voters. `full_disks_refuse_writes_and_serve_reads` failed: a disk with no byte free
  is not known to be stuck until it has tried a write, and the shard was left with no leader.

## Tests
`full.rs` in the replica simulator has five, which all failed before. They fill the disks one after another under load.

## Cost
Up to 4 MiB of a full disk's 16 MiB reserve goes to the log. Heartbeats and claims each have one more byte.

## What remains
The first node to fill falls behind, and can't take a copy. If one of the other two then dies with a command under way, the shard serves no reads until
that node is back or there is room.
`known_issue_a_shard_serves_reads_with_one_node_dead_and_one_full_and_far_behind` shows it. Nothing is lost. Three cures were worked
through on paper, and none was built.

| Cure | Why not |
|---|---|
| Let the new leader read without committing | It can't tell whether the last entries of its log were saved. If they were, leaving them out is stale. If not, the dead node can return and replace them, with the full one's vote. |
| Let the full node take a copy out of its reserve | A copy first duplicates the replica's keys, and the gap is at least the log that was trimmed. Neither is bounded by 4 MiB. |
| Let the full node store only the end of the log, with no state | It would then refuse its vote to the returning node, and could not lead itself. A later loss of the leader would stop a shard that two nodes could have served. |

Some such wait is unavoidable while the full node has no room for the entries. Call the dead leader A, the sound follower B and the full one C, and let B's last entry be *e*.
B can't tell a run in which A stored *e* and confirmed it from one in which A sent *e* and lost power before storing it. If B serves reads without *e*, it is stale in the first run. If it
serves them with *e*, then in the second run *e* has been shown while only B has it. Should B die and A return, A and C must wait, or else take back what was shown. So in one of two states, each with
one node dead and one full, the shard must wait. The last cure only chooses the other state, and would show what a single disk holds.

## An idle shard serves reads
That argument does not cover a B whose whole log is known to be committed, as in an idle shard. A leader's log holds every committed entry. So if the only entry that it has not applied is its
own first one, which is empty, its state is current. Such a leader now serves while its claim says that the disks are full, in which state it refuses every command. `raft-rs` drops a read's
barrier until the leader has committed in its own term, so the replica puts the request into Raft's queue itself. The round of heartbeats and its majority are still Raft's.

It does not serve so while a voter's node is up without its replica. A damaged replica comes back for its vote only when no one serves, and with it the shard can take commands again.

`an_idle_shard_serves_reads_with_one_node_dead_and_one_full_and_far_behind` fails without it. `a_leader_that_cannot_commit_serves_no_reads_that_lack_a_saved_command` kills the leader in each of the first 32 ms
after a load. It costs nothing in other states. If B restarts or must be elected a second time meanwhile, the shard waits as before.

## Attempts to break it
A model review added low space, on one node and on all at once, to the simulator's random faults, and reran the three cases on real
processes. Nothing was lost in over 2,000 seeds. With five replicas, a full node [held up the copy to another](bug-new-copy-held-up-by-another.md).
