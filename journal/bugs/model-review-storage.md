# A model review of storage and consensus

A model that wrote none of it read what `crates/replica` has gained since 0.2.0, against the manual and the source of
`raft` 0.7.0 and `lsm-tree` 3.1.10. It looked only for what can lose a saved message, give a wrong answer or stop a shard
for good. This was a reading with three experiments. It cut no real power, and it is no proof.

## Found and fixed

### A voter that an operator gave up came back with the lost entries

Two of three disks are old or stale, the third node is off, and an operator runs `trust-disk`. The two are a majority, so
nothing struck the third out. When it returned, it had applied entries that the others had since replaced.

`raft` answers an append from below its commit index with "I have everything up to my commit index", and compares nothing.
So a leader would count acknowledgements for entries that the voter never had. In the simulator the voter went on to apply the
new log on top of its old state: it counted 537 commands when the others had 532. It could serve reads from that state, and be elected.

Now, in each group whose replica is in doubt when the word comes, the voters that are gone are fenced off and reported as
missing, so the leader removes them. They return through a copy. Groups that are not in doubt keep their members, because nothing
of theirs can be lost. The test is `a_node_that_was_given_up_does_not_bring_lost_entries_back`.

### One kind of record did not show a fork

A copy compares the last record of each log, and takes the earlier ones on trust. Nothing said so to the store. It was nearly
safe all the same, since messages and control entries hold their conversation's running hash. But the mark that stands for a control
entry among the messages was one constant byte. The log of controls shows the fork in a whole replica, but a copy that was broken
off may not have got that far. Continued from a leader with another history, it would have kept lost messages under the new places.

The mark now holds the running hash too, and `Kv::append` states the rule. Commands of 0.2.0 have no hash, so their bytes are as before.
A digest of each whole log would need no rule, but would have both sides read all history, which is what the copy is there to avoid.
The test, `the_last_record_of_each_log_shows_an_earlier_fork`, checks the rule. The whole sequence of faults was not played.

### One of two voters could lack saved commands

The last of two voters goes on alone because each has every committed entry. But `raft` changes members when the change is *applied*.
Until then, the leader and a voter that is leaving can commit commands behind the removal, and so can a sole voter behind a promotion.
The other of the two may apply the change without having those commands.

The simulator reached that state with two replicas per shard, and a disk that filled just behind the removal: the voter was 40 to 60 saved commands behind. With the
leader then emptied it did not go on, but only because no third node was there to ask. So no loss was seen, only the broken premise.

A leader now refuses commands as busy from proposing such a change until applying it, which is one round trip. Removing a lost voter, the usual way to two, refuses
nothing, since both of the others are in every majority already. Not counting the leaver's acknowledgements was the alternative, but a new leader could then be unable to commit
anything. The test is `each_of_two_voters_has_all_that_was_saved_while_the_third_was_leaving`. No test plays the sole voter's case.

## Read, with no fault found

| What | Why it holds |
|---|---|
| Power loss during a move | A new segment's folders are synced before its first byte, and its runs before the tree names them. `lsm-tree` syncs the table, the version and `current`, each with its folder, before it returns. Only then is a generation retired. |
| Readers beside a move | A pin is taken before the version, and retired pins are released in order. So an old reader also keeps the generations that went later. |
| The order of generations | Only the oldest of a tier moves, lower tiers first, and one that is being moved takes no more. |
| A repaired run that is then moved | Its key was put twice, so a weak tombstone can uncover the first value. `moved` and the list of generations hide it. |
| Data of 0.2.0 | The runs' bytes, checksums and keys are the same, and the missing first position decodes as none. The store's positions always rise, also over a restore. |
| Duplicates | The links and the version are taken in one job of the lane that also moves. The log names the slot only when it is complete. |
| A removed replica as the start of a copy | It is changed only once its removal is on disk. Its checkpoint is spoilt first, and flushes that wait for it are dropped. |
| Summaries | Keys are compared in full. A log that only the receiver has is caught before, between and behind the sender's. |
| Repair | The fellow must be cleared, and its records must make a run of the same length. |
| The write counter | A kill before, between or after the write and the count either meets the count or begins an incarnation. |
| A leader that applies ahead of its disk | It never does so across a change of members, and it trims and evicts only what its own disk has. |
| Verdicts on slow nodes | They reach only the choice of heir, the order of candidates and the granting of pre-votes. Votes, commits and read barriers never see them. |

## Not settled

1. **The report of an overruled voter is kept in memory.** If that voter returns, or the leader restarts, in the moment before the removal
   is proposed, it stays a member. A learner on a node that was given up is not removed either.
2. **Entries that are lost with no operator's word** (the manual's "What no node can know") leave the same kind of replica behind, and nothing detects it.
   Comparing the shards' running hashes between replicas would.
3. **A start does not sync the tree's folder.** A kill between `lsm-tree`'s rename and its sync, a start that deletes moved files, and then a power cut could
   bring back a version that names them. File systems that journal renames and deletions in order, as ext4 and XFS do, rule it out.
4. **Repair goes one run at a time,** and a leader offers no copy meanwhile. A lost segment of 1 GiB has over 30,000 runs. This was not timed.

A failed write while duplicating a replica was on this list, since it did not end the node as other failed writes do. It now does. Damage to
the original, or a file system with no hard links, still only makes the copy start from nothing.

The log's manifest, the spare files and `raft-engine`'s handling of a slot that is removed and written again were read only on this project's side.

## The last changes before 0.3.0

A further model read the changes from `1ff6275` to `a2bc0c8`, with the iterators of `lsm-tree` 3.1.10. It did not read `raft`'s source again.

**One fault, fixed in `1cb2e59`.** A salvage moves the old tree aside, and then renames the new one. If the node died between the two, its next start deleted the
new tree as unfinished, and salvaged an empty one. The node then had to fetch every replica again. A test now starts from the folder that each of five steps leaves, and failed at that one.
The mark that a salvage is under way is now synced too, which no test shows.

| Question | Why no fault was found |
|---|---|
| Does an undone entry leave a trace? | Each of a shard's fields is put back, but for the cache of authors. That is given only what an earlier, real entry has named. A journal that was edited, or loaded after a miss, is closed. |
| Can a retry see an old value? | What was loaded is dropped when a flush ends. Until then the sealed writes hide every key that the flush changes. |
| Can the library take a miss for an absence? | Its table iterator takes a failed seek for an empty range, but the two indexes that read from the file only note a seek, and fail on the next step. The merge passes that on before any later key. A new version needs this reading again. |
| Does anything take "committed" for "applied"? | Barriers, rounds and a new leader's claim wait for the applied index. A backup's note hashes the commands in between. |
| Can a copy have a gap, now that parts are answered early? | Writes go in order, a failed one drops all behind it, and a new offer is refused until the last is stored. "Whole" is answered only after the write. |
| Can an increment build on the wrong copy? | A shard has one copy under way at most, its newest is never deleted, and unsaved ones go when the folder is opened. A log whose last record differs forces a full copy. |

**Left as it is.** A salvage takes any failed read for damage, so a passing error costs that replica its keys. It is rebuilt from its fellows.
