# Bug 18: one flipped bit failed every backup, two stopped a shard, and the scrub forgot its place

## How it showed

In 0.2.0:

- A bit flipped in a leader's history. Every backup then failed with a closed connection, while status was healthy.
- Two nodes had a flipped bit each, in different old messages, and the third's disk was replaced. The shard stopped for
  good, though every byte still existed.
- One bad table of the tree emptied a whole node.
- The scrub began anew at each start, so a node that restarted often never checked its later shards.

## The causes

A backup's reads had no way to tell the replica of damage. The only repair was a whole new copy, which needs a sender
with no damage at all. And the scrub's place was only in memory.

## The fix

The first version of 0.3.0 had fixed all four. A backup and a copy read through a view that reports damage to its replica.
A damaged run of history is [fetched from a fellow](../../crates/replica/README.md#when-data-is-damaged), and the backup tries
again. A damaged tree is [salvaged](../decisions/salvaging-the-tree.md). The scrub's place is in the log.

Checking each form found one more: a command that needed a damaged run still cost the whole replica. It now
[waits for the repair](bug-01-failed-read-in-apply.md).

## Tests

In `crates/replica/tests/sim/copies.rs`: `damage_that_only_a_backup_meets_is_repaired_for_its_next_try`,
`a_wiped_node_is_rebuilt_from_two_that_are_damaged_in_different_places` and
`a_scrub_that_restarts_often_still_reaches_the_end`. The first two are new, and passed at once.
`a_command_that_needs_damaged_history_waits_for_its_repair` shows the further form. The salvage's tests are in
`crates/replica/src/disk/salvage.rs`.

## Keys that are damaged on two nodes

If the *keys* of one shard were damaged on two nodes while the third had lost its disk, or had been away for long, no replica could
be copied, though every key still existed. Each leader in turn met its damage and was set aside, for ever.

Two replicas that have applied the same number of commands have the same keys. So a copy can be pieced together:

- A part that meets damage ends at the last sound key, or log, and is sent.
- A replica that has failed a copy, and has come back for its vote, lets its fellows stand first. If it leads all the same, it refuses
  commands while a copy is needed, and its offer names its count of commands.
- A receiver that has a beginning of just that state asks from where it stopped. Any other offer starts the comparison anew.

The first version worked for an empty disk and not for a node that had been away. A damaged follower gave up its vote as soon as the
third voter was in reach, however far behind that was. It now goes by the leader's word. And a sender now waits until its fellow knows
what is committed, since that one may be unable to commit anything once it leads. In one story of 1,500 it waited so, for ever, for a
voter that needed a copy too. Such a voter is now left out.

The tests are in `crates/replica/tests/sim/splice.rs`, on memory disks and on real trees. Those that expect a copy failed before. With
the comparison of counts taken out, 37 of the 40 random stories end with replicas that differ. The cost is one more message between
nodes, and refused sends during such a copy. If the same key is damaged on both nodes, those last until a backup is restored.

## Two trees that were salvaged

A compaction or a start that meets a bad block [salvages the tree](../decisions/salvaging-the-tree.md), which gave up all of that replica's keys. If that happened on both nodes, there was no sender. In a small tree that is the likely course.

A salvage now reads the keys from each end as far as the damage, keeps both sides, and stores the *gap* between them. Every read that reaches the gap fails as the bad block did, so the piecing together needs no change.
We had feared a read that misses the gap, and takes a lost key for an absent one. There are only four ways to read a key, and the salvage's tests try each on every key. They caught the cache missing it.
`a_copy_is_pieced_together_from_two_trees_that_were_salvaged` was expected to fail until then. Two bad blocks in one replica make one gap, with all that lies between.

That test still failed once the copy was whole. A damaged voter came back, replayed its log from a time when the shard had three voters, found all three in reach, and gave up its vote again, for ever. It now first applies every change of members in its log.

## A command that needs a damaged key

The shard still stayed down if a command that was already committed needed a damaged key. The two replicas then stop at different commands, and each has the other's missing keys only as of its own.

The one that is stuck now asks its fellows what that command reads. A fellow opens a second instance of the shard on what it has flushed, replays its log up to the command, and *lends* the key or the scan. Both then reach the same command, and the copy is pieced together as before.
Only a replica that has come back for its vote asks, so no healthy shard pays for this. The lender's core waits for the disk during the replay, which we did not time.
At first each loan replayed from the flush again, so a key that every command reads cost time in the square of the log's length. The second instance is now kept from one loan to the next.

| Option | Verdict |
|---|---|
| Lend the present value. | Wrong if a later command has written it, and most commands write what they read. |
| Lend the flushed value, with no replay. | Right only if the lender's flush falls between the asker's flush and the command. |
| Take the lender back to the asker's command. | It would lose the changes of members that the copy needs. |
| **Replay in a second instance.** | Built. It is exact whenever the lender has not flushed past the command. |

We had judged that this would help for at most 30 s, until the next flush. But a replica can simply not flush while a fellow is missing and the shard does not serve, since nothing new is applied then. Two things failed on the way.

- **The two kept missing each other.** The asker gave up after 2 s and was set aside for 3 s, while the lender did the same after each failed copy. The asker now stays for as long as the shard does not serve, and stands in no election.
- **The asker did not know that it was stuck.** It came back without the commit index, an idle leader never sent that, and the lender flushed meanwhile. One story in twelve showed it. The leader now tells it.

Our first story on memory disks passed with the lending taken out, since their damage reached only copies. It now reaches every read.
`a_copy_is_pieced_together_although_a_committed_command_needs_a_damaged_key` was expected to fail until then, on real trees. `a_fellow_lends_a_damaged_key_whenever_its_flush_is_due` and `random_faults_while_a_key_is_lent_lose_nothing` are new.
All three use the toy machine.

## A fellow that has flushed past the command

We had called this impossible, since the command may have overwritten the key. A second model saw that the `limit_` test overwrote nothing. Nor is the case rare among these faults: a replica that comes back replays from its own last flush, and its fellow's is as often later as not.

Each flush now leaves a note in the log, with four bytes of hash for each key that it put, and the keys that it deleted. A replica keeps its last 16 notes, also through a restart. If they reach back to the command and name no key of the read, it lends what it has now.

| Option | Verdict |
|---|---|
| Lend the present value, replay, and compare the results. | Unsound. A wrong value may change only what lies in the fellow's own damage. |
| A version on every key | It says nothing of a key that was deleted, and changes every stored row. |
| One note for all flushes, written before the flush | Built first. With a node down it could grow to 160 KB a replica, and was written again at every flush. |
| One note for each flush, written before it | Built second. The flush then waited for a write to the log, and two stories with tight times failed. |
| **One note for each flush, written after it with the trim** | Kept. A crash between the two leaves a gap in the notes, and nothing is lent across it. |
| Keep the old value of each key that a flush overwrites. | Not built. It would cover overwritten keys, but adds a read and a second value to every key that a healthy node writes. |

`crates/sim/tests/cluster/lending.rs` runs the store's own commands: sends, a link, a removal and a new group. It damages one key of each kind in turn, and compares every key of the healed replicas, byte for byte, with a run that had no damage. No key ever differed. Of 32 kinds, the shard healed for so many:

| Kind of key | Kinds | The fellow has not flushed | It has, with no notes | It has, with notes |
|---|---|---|---|---|
| Unchanged since the asker's flush | 17 | 17 | 14 | 17 |
| Overwritten since | 11 | 11 | 0 | 0 |
| Read when the replica opens | 4 | 0 at first, now 4 | 0 | 0 at first, now the 1 that is unchanged |

The 14 were not read by any command. So the notes help less with the real store than with the toy, because most commands write what they read.

The last row was a form that the toy had hidden. A replica that met its damage while the store was opened was set aside again at once, and never asked. One that comes back for its vote now stays, answers nothing, and opens its store as it applies a command: from memory, with each miss loaded or borrowed.

## A damaged checkpoint, or index

A replica whose checkpoint lay in the bad block lost all its keys, since nothing said what commands they were of. So did one whose index of history lay there.

| Option | Verdict |
|---|---|
| Take the checkpoint from the log's note of the last flush. | Unsound. The note is written after the flush, so after a crash it names the one before. |
| Write that note first. | It then names a flush that may not have happened, and each flush waits for the log. |
| **Keep the checkpoint at both ends of the replica's keys, in the same write.** | Built. It adds about 25 bytes to a flush. A block that takes both leaves no key to trust either. |

The salvage also asks only for the newest checkpoint now, where any damaged older one used to count. A lost index now makes the history part of the gap, and keeps the keys. Records are lent like keys.

`a_copy_is_pieced_together_although_a_checkpoint_is_damaged_too`, and its twin for the index, still failed after that. The keys beside the checkpoint are those that every command reads, and each loan waited for a tick, so a replica
applied nine entries a second. It now asks at once. The salvage's own test flips a bit in every block of three replicas.

With ten other seeds that story healed only three times within its minute. We traced three failures, and each had recovered the checkpoint. One was still borrowing. In two the fellow had flushed one entry later, which is the first case below.
A later trace covered all seven failures of seeds 2 to 11. In four, the fellow had flushed one to three entries later, and the shard stopped for good. In three it had flushed no further, and those healed within 80 to 90 s.
So that second kind is only slow: a replica that must borrow for every command still applies about nine entries a second.

## What is left

Each needs a lost disk and damaged keys on both others. The second has a test that begins with `known_issue_a_key_is_lent`.

- The fellow has flushed both the command and a change to the key, and has also written among its own damaged keys. Without that last part, [a patch](../decisions/patching-a-replica.md) heals the shard.
- The fellow has flushed over 16 times since.
- The command needs a record whose index is lost, and the fellow has flushed the command. No note says when a record was appended.

The same key on both disks is gone in any case. A bad block that holds all of one replica's part of a table takes both checkpoints, and may hide a change to any key.
That replica is then as lost as a disk. The cluster's map is so small that this is its usual case.

## Attempts to break it

A model review damaged keys on all three nodes, under random faults. No story lost anything, but 22 of 300 never healed, which was
[a bug of its own](bug-new-damaged-replicas-wait-for-each-other.md). It also read the repair of runs that 0.2.0 wrote, which are half as
long as today's, and found that the same records still make the same bytes.

A second model review tried the piecing together. Its tests had a blind spot: the damaged replicas are rebuilt from the pieced copy, so all
three would agree on a key that it had lost. They now also compare the keys with what the commands wrote, which fails if a sender is made to skip a key.
A new random story has copies of several parts, receivers with old keys, five replicas, and faults during the copy. It lost nothing, but
found [three more waits](bug-new-pieced-copy-never-ends.md) and [a stale count](bug-new-follower-misses-a-return.md).
That the store's keys depend only on its commands, and not on when it flushes or evicts, it only read.

A third model review tested that. The store's tests now compare all keys, byte for byte, between three replicas of each shard. One flushes only at the
end. One evicts, restarts every five commands and makes a dry run of each. One answers no query, and is compared every 15 commands up to the 1,000th. No key differed,
nor did one with no cache at all and 100 more random schedules. A store that was made to write a key when it evicts fails the comparison.
Those replicas have their keys in memory, so reads that miss, compaction, and a pieced copy of the store's own keys are not part of that test.
