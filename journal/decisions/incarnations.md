# Proving that a disk is current

## The problem
In 0.2.0 a restarted replica was cleared either by its fellows' answers or by a *witness*: a peer that had watched
its link close. Runs on real processes showed four faults.

| Schedule | Outcome in 0.2.0 |
|---|---|
| A node runs again behind a partition, and its disk is then put back to the first stop | The witness vouches for it, and a saved message is lost. |
| A node's folder is copied, or its token is used again | Both processes vote, and saved messages are lost. |
| All nodes are killed, and all but one return | No witness is left, so a sound majority waits. |
| All data folders are empty | They found a new cluster, which gives taken names away. |

The witness was both too bold and too timid, since it reasoned from timing. And nothing tied a name to one process.

## Options
Only the last was built. The others were ruled out on paper, by the schedules given.

| Design | What breaks it |
|---|---|
| Always ask all fellows | It is safe against old disks, but "kill two of three, restart one" stays down. It does nothing about twins. |
| A count of writes in the machine's memory, alone | A node moves to another machine, saves messages there, and is then started on the first again. Disk and count match, and both are stale. |
| Chained runs: every start is stored by a majority of the cluster's nodes, with the counter and a seal written at a clean stop | With three nodes, a run elsewhere is stored by itself and node A, and a restart at home by itself and node B. So a start with no counter needs both others anyway. The majority is of a list that changes, and that an old disk has an old copy of. Every restart waits for half the cluster, though its shards need only their own fellows. |
| The counter, and incarnations that are fenced by each shard's own fellows | Chosen. |

Two observations made the last one small. A restart whose disk has every counted write can't be told from a pause,
and Raft is already safe under pauses, so it needs no one's consent. And a replica with no such proof already has to hear from enough
fellows to meet every majority. If those fellows store its new incarnation before they answer, the same round fences the old
one. There is no new quorum, and no dependence on the list of nodes. The list of incarnations that nodes pass on is the crash
vector of diskless recovery protocols.

The price is the seal. After a clean stop *and a reboot*, a node can't be cleared by nodes that share no shard with it, so it
waits if a fellow is gone. With three nodes a seal would not help. With more, it matters only until the dead
fellow is replaced, five minutes later by default, or when all reboot together. A seal counts only if the nodes that confirm it have not been put back
themselves, and after a common reboot none of them can prove that.

The counter costs one small `pwrite` to shared memory after each fsync, on the log's thread.

## The six cases that 0.2.0 could not detect
| Case | Now | Test |
|---|---|---|
| A hidden run | Closed. On the same boot the counter is ahead of the disk, and after a reboot the fellows must answer. | `a_run_behind_a_partition_is_not_forgotten` |
| A cut that closes connections, and the last heartbeat | Closed. What a peer saw can only count against a disk now. | `two_stale_replicas_are_no_majority` |
| Every copy at once | Closed unless the machines rebooted too. The nodes say that their disks are old, and wait. | `when_every_disk_goes_back_the_nodes_say_so_and_wait` |
| With five replicas, a vote for a candidate that stays out of reach | Closed. The candidate needs a vote from one of the three that fenced the voter, and the fence travels ahead of that vote. The same hole existed for acknowledgements and reads, and had not been listed. | `with_five_replicas_a_vote_dies_with_its_incarnation`, and its like for acknowledgements |
| A promotion that the fellows don't know to be committed | Closed. Answers list the changes that are still in the log, and the replica needs enough answers under each list. | `a_voter_that_may_have_been_added_is_asked_too` |

## What no design can detect
Each of these has a twin history in which nothing was lost, and in which every disk, every memory and every message is the same.
A rule that refuses the one refuses the other.

1. **Most disks put back, and all who knew better rebooted.** Take the moment of the snapshots, and cut the power then. Refusing means
   an operator after every power cut. Only a counter in hardware, or a service outside the cluster, could hold the difference. Devices do hold it, and
   notice afterwards.
2. **A machine put back with its memory, which meets only nodes that never saw its later writes.** Take the moment of the snapshot, and freeze the
   machine then. Refusing means that no node may go on after a pause or a kill without all its fellows. One peer that saw
   more is enough to end that incarnation everywhere.
3. **All founders set up again from their tokens, on machines that have rebooted.** That is the first day, byte for byte. An expiry in the
   token would only narrow it, and would let a clock stop a founding.

The replica simulator shows the first two, and its checker finds saved commands lost in each: `limit_most_disks_that_are_put_back_across_a_reboot_lose_nothing` and
`limit_a_machine_that_is_put_back_with_its_memory_and_meets_no_witness_loses_nothing`. The same schedule with one disk and no memory is safe (`one_disk_that_is_put_back_and_meets_no_witness_waits`).
[Bug 7](../bugs/bug-07-second-founding.md) has the third.

## Safety against availability
**Two old disks of three** used to recover from the third by themselves. That can lose what only the two had, so now they wait. One
command then takes the best log, where the old `trust-disk` cleared a replica blindly.

**A rebooted disk beside an empty or old one** waits too. 0.2.0 took "I have no replica" for an answer. The first plan kept that,
since a power cut that also kills one disk is an ordinary event. But the rebooted disk may be old and the third replica stale, and no node can
know. Disks that were merely mounted late are no such case: a run on an empty folder has another disk's tag, so it
is not held against the real one.

**The survivor of two voters** goes on alone, since it was in every majority. Until the first copy ends, new messages are then on one disk, as
the shard's history already is. Two traps were found on paper. Each of the two voters may meet an empty twin of the other, so a third
node must answer in the same round. And a promotion in the survivor's log may have let the lost voter commit with the new one, so that one must
show no longer a log. A second wipe at each of 100 moments in the 200 ms after the shard had dropped the first disk stopped no
shard. In 16 of them the map's group was left for the operator, all within the first 45 ms. The first version refused whenever a promotion was in the log, and
needed the operator in 19.

**Who wins between twins** is left to the links, where timing is allowed to decide since safety doesn't rest on it. The first plan was
for the host to refuse a newcomer while it heard the incumbent. It never hears both: a node has one link to each name, and the
newcomer's connection replaced the other. Now the second connection waits unread. A passed incarnation starts over in place and doesn't
exit, or a stale entry on one returning peer would stop a healthy node.

## What the simulators showed
The replica simulator gained reboots, twins that take each other's links at random, empty twins, disks and whole machines put back after runs behind a
partition, and swapped folders. It has no refusal of links, so twins fight for as long as they live. Its first 1,500 seeds found no counterexample, and nor
did 3,000 seeds of the whole-cluster simulator with twins.

One thing broke. A damaged replica that came back for its vote used to start in doubt, and its question was what told the leader that it was
back. Cleared at once, it asked nothing, and `two_damaged_replicas_stop_their_shard_only_once` failed. It now asks anyway.

Each of 36 guards was then taken out in turn, 33 in the host and 3 in the server. Nine of the host's survived the first set of tests, mostly because a second guard
hid them: a stale process that is ignored is also told so, and starts over within a round trip. Each now has a test that cuts off the second guard, and all 36 are caught.

## Both twins stopped
The first rule was "stop once no more peers hear you than refuse you". The black-box check thawed a frozen node while its twin
had taken over one of its two peers, and in one run of six each process counted one for and one against, and both stopped. Nothing was lost, but the
node was down. A tie now goes to the process that the lowest-numbered peer hears.

That was not enough, and the check caught both stopping again. A process counted the peers that its host called up. But two twins keep superseding each other's
incarnation, and each time the host starts over, so both could count no one for and one against. It now counts the links on which a peer is really writing to it.

## A learner with the longest log
One cluster story in 2,000 left a shard with no leader even after an operator's word. A leader sends entries before its own disk has them. So after a power
cut, a learner had its promotion and more in its log, and the voters had less. They counted it as a possible voter and backed no shorter log. It did not know
that the promotion was committed, and so never stood. The story also had a wiped disk, but a scripted power cut alone did the same.

Such a log is now ignored when three voters were becoming four, since any three of those include a majority of the earlier three. When two were becoming three,
the learner and a voter that has since forgotten may have committed an entry, so at first it still counted, until an operator said otherwise.
That wait [has since been removed](../bugs/bug-new-power-cut-during-promotion.md).

## With a follower
Since 0.4.0, [a following backup stops the shards](backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.
