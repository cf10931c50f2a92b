# Coming back with a disk that may be an old one

The witness described here was replaced in 0.3.0: see [incarnations](incarnations.md). Asking the fellows, and all that
follows about lost and damaged replicas, still holds, except that the survivor of two voters now goes on by itself.

## The problem
Raft assumes that a disk never forgets. A restored snapshot of one does, and looks like any restart. If
it then votes beside a replica that had fallen behind, the two elect a leader that lacks saved messages.
The simulator shows it: `trusting_an_old_disk_loses_commands` ends with commands lost.

Refusing until every replica answers is safe, but then "kill two of three, restart one" stays down.

## Options
| | Safe | Live |
|---|---|---|
| Trust the disk | No | Yes |
| Peers store how far each log had come; a disk that is behind is wiped and rejoins under a new id | Only if a peer that remembers is in reach, and its own note was not lost in the same crash | Two old disks of three wipe themselves, and the shard is gone though the third has everything. Terabytes are copied to regain seconds. |
| Ask the fellows where they stand, and back no shorter log (as in Viewstamped Replication's recovery) | Yes, with no stored notes | Needs both fellows of three |
| That, or a witness that watched the node stop | Except as `docs/replication.md` lists | Yes |

The last was built. The first plan was the second row, and reasoning about two old disks ruled it out;
`two_old_disks_wait_for_an_operator_and_then_recover_from_the_third` is that case. New ids remain for empty and damaged replicas, which
need a copy anyway. Peers' marks are kept only in memory, and only serve to overrule a witness.

"A leader has caught it up" was dropped as a way out. The leader may be a deposed one, and the old disk's
acknowledgement would then commit entries against a term that it has forgotten.

## What a witness is worth
The hard schedule: W watches N stop, and is then cut off. N runs again, takes writes, and is put back to
the first stop. To W this is exactly "N was killed, the third node froze, N restarted", where resuming
would be right. No rule serves both, so safety won: a witness that has since been stalled, or left hearing
no one, withdraws. The stall that disqualifies it is 300 ms, since a hidden run that relies on another
witness waits that long before it takes part. On an overloaded machine this can keep a node waiting.

## What the simulator found
| Symptom | Cause | Fix |
|---|---|---|
| Two old disks never recovered | The new leader sent copies only once it had committed, and needed one to commit | Copies need only a majority in reach |
| A shard stayed leaderless (1 seed in 2,000) | The best log among the answers was a learner's uncommitted tail. No voter could match it, and the learner couldn't stand | Only voters' logs count. Changes of members are written down when applied, and a waiting replica tells the others what it knows to be committed |
| A move of the map group never ended (4 seeds in 2,000) | `raft-rs` leaves a probed follower in that state until it gains an entry, and an idle group has none | The host ends the probe |
| Three replicas all waited for good (the whole-cluster simulator) | A restarted leader learnt that a follower had an entry which it had sent but not kept. That follower's disk was then rolled back, so no one could supply it | Replicas keep asking, and go by the shortest bound that any full set of answers gave |
| A damaged replica was never rebuilt | It told the leader once, during a partition, and the idle leader never asked | It repeats itself |
| A damaged replica and a wiped one lost the map group | The damage was never read, so the cluster looked whole when the second disk went | The test now lets the scrub run within each round. Two losses in one group need the operator |

A damaged replica's data is kept until its replacement is in place. Dropping it at once would let two
flipped bits on two nodes end a shard whose every byte still exists somewhere.

## Healthy too soon after a wipe
One run of `bad_disks_break_no_promise` called the cluster whole 0.1 s after a wipe, where other wipes took 0.5 to
0.8 s. It damaged a second disk a second later, and 14 of 48 shards were left without a majority.

Health was the leaders' word alone. A leader counts a voter as soon as its node's heartbeat is back, and
learns only a round trip later that the replica is gone. No write is affected, since that voter
acknowledges nothing. But `cluster wait` could return in that moment, and an operator who replaces disks in
turn would then have destroyed a second copy. Asked without a pause, the status showed a healthy cluster
with an empty node in 4 of 4 test runs. A replica now counts only if its own node also says that it votes
there, so a node that doesn't answer the operator leaves its shards short of a replica.

That mends the operator's view of the shards, but not the map group's, nor the nodes' own: a damaged replica gives itself
up once it believes that two others are there, and followers never hear `Missing`. So heartbeats also list the replicas
that the map gives a node and that it lacks (`a_wiped_node_never_counts_for_a_replica_that_it_lacks`). The first version
put them on the list of replicas that take no part yet. That stopped every rebuild, and the report of a lost majority too:
nobody probes or canvasses a replica on that list.

The two checks look like one thing done twice, so the first was taken out to see. The wiped node was still caught, but
a node that had just frozen left its shards whole by their leaders' word, even though it never answered the operator
(`a_cluster_is_not_called_healthy_in_the_moment_before_leaders_miss_a_frozen_node`). Both stay.

The black-box check then found the same hole one step on. It wiped each disk the moment `cluster status` exited 0, and in
4 of 7 runs the map group lost its majority for good: the exit code counted the 48 shards, and the map is rebuilt last.
It now counts the map too, as `cluster wait` always did.

## Two damaged voters
A model review suspected two faults by reading. The random faults had reached neither, since they damage one replica a round,
and so badly that it can't open again. `MemoryDisk::damage_deep` damages only what a scrub or a copy reads. The tests are in
`tests/sim/damage.rs`.

| Suspicion | What the simulator showed | Fix |
|---|---|---|
| Two damaged replicas give up within one heartbeat, and the shard waits for an operator | They do both go, and no rule could stop that: damage may be found at any moment. But both keep their data and come back for their votes after 3 s. All 60 seeds healed alone. | None |
| A voter that is being moved away counts as healthy after it has lost its replica | True. After a wipe it counted until a probe. If its one report of damage was lost, an idle shard's leader had no reason to probe. | It counts only once it has answered this leader. A damaged one repeats its report, and lists the replica as lacking. |
| Not suspected: such a voter erased its damaged replica as soon as the shard had a leader | With a second damaged voter the shard and the map lost their majorities for good, though both replicas could still have voted | It asks the leader for the members, and erases once it is not among them. Old leaders answer that question too. |

The wrong count reached a metric, and a damaged replica's choice to give up. It never decided which voter to remove: that goes
by what each has acknowledged. A follower can't tell whether a leaving voter has its replica, so a damaged follower now keeps
its vote until the move ends.

With two replicas damaged at once, the repair sometimes took 6 s in place of 3. The first guess was that one gave up while the
other's removal was under way, and the cure a pause before giving up. That was wrong. One replica came back, which let the leader
commit that very replica's removal. The moment with a leader had restarted the other's 3 s.

| Change | Seeds of 600 that took 6 s |
|---|---|
| None | 58 |
| Give up only after 300 ms of being spare | 58, and the others took about 0.6 s longer |
| Forget time without a leader no faster than it passed (chosen) | 0 |

One case is left. If a disk is wiped while another replica of the shard is being rebuilt, the group is down to one of two voters.
Wiping at just that moment stopped the shard or the map in 43 of 60 seeds. Trusting the last disk healed each, with nothing lost.
