# A leader removed a voter that it needed

## How it showed
1. One node of three was dead. A second started once before its disk was mounted, and then again with that disk. It erased all
   its replicas, and every shard stayed down.
2. The same late mount while the third node was being rebuilt. The shard had one voter, and a send was `saved` with two of three
   nodes dead.
3. One node was dead, and the scrub found a flipped bit on another. In some seeds the damaged replica was removed and erased as
   soon as it came back for its vote.
4. Found while fixing these: with five replicas, two new disks left three voters, so a command was saved on two disks of five.

## Causes
A leader proposed the removal of a missing voter even if the others were no majority. The entry waited in the log until the
voter came back with its data and committed its own removal. A removed replica then dropped its log at once, or all its data if
it was damaged. And the survivor of two voters, which [goes on alone](../decisions/incarnations.md) because it has everything, served like any leader.

## The fix
- **A missing voter is removed only if the others can do without it:** they are a majority, can store an entry, and have all
  that is committed. Hearing them is not enough, since a hung disk is heard too.
- **No removal lowers the majority below that of the shard's replicas.** Of five, two lost voters are replaced one after the other.
  An operator's word overrides that, since a voter that was given up may hold entries that the others have lost.
- **The survivor of two voters does nothing but make a second copy.** It answers no read either: it commits what was left in its
  log, and a sender that read that would call it saved. The state is stored beside its vote. `cluster trust-disk` ends it only
  if the shard's other nodes are all out of reach.
- **A removed replica is kept whole, with its log, until its leader hears a full set of voters.** A copy builds on it. It is stored
  as in doubt, so a restart gives it no vote, but `cluster trust-disk` can go on from it if the survivor is lost too.

Two faults turned up on the way, and are fixed. A leader offered a copy only to its first learner, so one whose node was full or
down held up the other. And flushes that followed each other closely starved the other work on the state, copies included.

With five replicas, the first version left a wait. If the node of the first lost voter died before its rebuild had ended, four voters
were left, and the second could never be removed. But that voter stays only to keep the majority at three, and any absent voter does
that as well. So the leader now promotes the first one's unfinished replica, which leaves the shard as if that node had simply died.
`of_five_replicas_a_second_is_rebuilt_while_the_first_ones_node_is_dead` and `of_five_replicas_a_second_is_rebuilt_whenever_the_first_ones_node_fails`
failed before. The promoted replica is removed and added again when its node returns.

## Options that were dropped
- *Refuse commands whenever the voters are fewer than a majority of `replicas`.* It needs no stored state, but it stops a cluster
  that grows from one node for the whole first copy, and undoes `trust-disk`.
- *Never go on alone.* Then a second lost disk during a rebuild needs an operator, though one disk provably has everything.
- *Ignore a voter's acknowledgement of its own removal.* If the third voter is then wiped, the entry can never be committed.
- *Let a removed replica come back for its vote, like a damaged one.* Two that an operator struck out could form their old majority.

## Tests
In the replica simulator, all failing before: `a_disk_that_is_mounted_late_beside_a_dead_node_keeps_its_replicas`,
`beside_a_dead_node_a_damaged_replica_gets_its_vote_back_and_keeps_it`,
`a_damaged_replica_is_not_removed_while_the_third_cannot_store_that`, `of_five_replicas_no_command_is_saved_on_two_disks`,
`the_survivor_of_two_serves_only_once_it_has_a_fellow_again`, `the_survivor_of_two_serves_alone_if_an_operator_gives_up_the_others`
and `a_removed_replica_is_kept_whole_until_its_shard_has_all_its_copies`.

## Cost
A shard with one copy left is down, for reads and backups too, until the first rebuild ends. With five replicas, two lost
voters are rebuilt one after the other. A removed replica takes its space for longer. There is one more key beside each
replica's record, and one more byte in a leader's claim.

## What remains
If the third voter dies within the round trip of a removal, the lost voter can still come back and commit it. The shard then
waits for the third or for an operator, but no data is erased.
`known_issue_a_shard_goes_on_although_its_third_voter_dies_while_a_damaged_one_is_removed` shows it.

Closing only that round trip would gain nothing, since the shard waits in the same way if the third voter dies at any later moment of
the rebuild. So the attempt was not to remove a damaged voter at all. It kept its id, its vote and its term, and got its copy in place.
That made the test pass. But a copy can replace a voter only if its log has nothing newer, which is untrue once it has come back for its vote.
Five tests with two damaged replicas no longer healed, and not all of their failures were traced. It also can't help a voter whose disk is empty.
It was dropped, since it traded a wait for a dead node against shards that stay damaged.

A later look found one more design, which was not built. The damaged replica could go on voting while its successor is copied beside it, and one joint change would then swap the two. But a node keeps one replica
of a shard, by which its messages, copies and doubts are all keyed, and we use no joint changes. It would not help a voter whose disk is empty either.

## Attempts to break it
A model review started nodes without their disks under random faults, and mounted the disks again at random moments, with three and
with five replicas. Nothing was lost, and no story needed an operator. That is now
`random_faults_beside_disks_that_are_mounted_late_lose_nothing_and_heal`. It found [two more ways](bug-new-copy-held-up-by-another.md) in which one
node held up another's copy.

A second model review ran 600 stories of five replicas, in which two disks were emptied and the first one's node then died, hung, filled or was cut off.
Random faults followed, and either node came back with its old disk or another empty one. All healed, with equal states. The test that took the place
of the expected failure keeps its assertion, and adds more.
