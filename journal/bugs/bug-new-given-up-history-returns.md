# A node that `trust-disk` gave up could replace the shard's history

## How it showed

An independent model tester put two of three nodes back to snapshots, and ran `trust-disk`. The third node's disk had been
replaced after those snapshots. When that node returned, it kept its replica and threw every copy away, so `cluster wait` never
ended. After a restart of any one node, the history that had been given up was back on all three, and a message that was saved
after `trust-disk` was gone. Six of seven runs lost it. The tester saw three more forms:

- With four nodes, the returning replica told a sound one that it had been removed, and the sound one dropped out.
- A learner that was ahead of the trusted disk refused every copy, and so kept the shard on one disk for good.
- Once, the returning node was given the same id again. All looked whole, and a restart still lost the message.

## Cause

A replica's id and a list of members were dated by the index of a log entry. `trust-disk` takes the log back, so the indexes
were used twice, and the lost history's were the higher ones. Terms were used twice as well. The map's version and the
accounts' indexes already leapt for the same reason, and we had overlooked these three.

## Fix

A replica that goes on only because of the operator's word leaps to a term that stands for the time. Raft lets any replica take a
later term, so this needs no new message and no new record. The rest follows from that term, in `group/leap.rs`:

- A log with an entry of the new history is better than any log of the old one, so the old one wins no vote.
- Applying the first entry of that term gives the list of members the same date, even if no member changes. Each later change adds
  one, and a new replica's id has the date of its list. So the old rules now remove the old replica, or replace it with a copy.
- A replica whose log has leapt does not believe a list from before the leap that says that it was removed.
- A replica can be a member in both histories, as a learner that the trusted disk knew of. It gives itself up when a leader that has
  leapt shows it another entry in place of a committed one. Raft would have acknowledged the leader's entries without storing them.

The random story then found one more form, in 2 of 1,600 seeds. Two nodes that returned together were a majority of the lost
history, and saved commands although they had heard a survivor. The survivor's fences did not cover them, because its old disk
knew only their earlier incarnations, or not their replicas. So the answer that a starting node gets from its peers now has the
members of each group that has leapt. A replica also asks whether it is still a member when it hears of a leap that its log lacks.
At first those lists also dropped replicas that a fence had caught. A test on real processes showed that their node's status then no longer
named the old disk, so such replicas go on waiting as they did.

Where no replica has leapt, a date is the entry's index, as it was, and none of these rules applies.

## Options that we weighed on paper

| Option | Why not |
|---|---|
| Tell operators to erase a node that was given up | Forgetting it would lose messages, and the stuck learner was never given up. |
| A node that learns that it was fenced off drops its replicas | It would drop replicas of other shards that are needed. Nodes that the trusted disks know nothing of are not fenced off. |
| Leap only the ids and the lists, with each change of members | A word need not change any member, and an old log could still win an election. |
| A counter of words in each record | It changes a format, and two words that missed each other get the same number. |

## Tests

These are in `crates/replica/tests/sim/identity/leaps.rs`.

- `a_replica_that_was_rebuilt_in_the_lost_history_does_not_replace_the_present_one`
- `no_id_of_the_lost_history_is_given_again`
- `a_replica_that_only_the_lost_history_knows_puts_no_one_out`
- `a_learner_that_holds_a_lost_history_is_rebuilt`
- `a_majority_that_no_fence_covers_saves_nothing_once_it_has_a_survivors_lists`
- `a_majority_that_no_fence_covers_stops_once_it_hears_the_present_leader`
- `no_history_returns_although_the_trusted_disks_missed_an_earlier_word`
- `nothing_saved_after_a_word_is_lost_whichever_nodes_return` is a random story. Replicas are rebuilt and moved, some nodes go back to
  old disks and are trusted, and the others return.

The tester's scripts for all the forms now keep the message and end with a whole cluster.

## Cost

After `trust-disk`, a shard that needed it has a term of 19 digits in the JSON of `cluster status`. That is more than a
double holds exactly. Its terms and ids take up to 8 bytes more each in frames and in the log. A shard that had a leader, and
a replica that waited, holds one more election. No stored format has changed. The answer to a starting node grows by some 40 bytes for each shard that has leapt.

## The era

Two forms stayed open. A history returned if the clocks had gone back between two words. And a node that returned stopped a trusted disk from before its last reboot, since it knew a later incarnation of it.
[Each word now begins an era](../decisions/eras.md), which dates the term in place of a clock, and the incarnation too. `cluster status` shortens such a term, so that a double holds it.

A replica that hears no present node still can't know that it was given up. That is [a limit of its own](bug-new-given-up-majority-serves.md).
