# Wrong clocks cut short the three days in which an owner can answer

## How it showed
A model review found both forms, and the simulator showed them. If most nodes' clocks jumped three days ahead, a thief with
one device of three put the owner out within seconds. If the operator's clock was slow at a restore, or the new nodes were joined
late, the three days in which lost changes come back were over before the cluster served.

## The cause
Waits were measured on the nodes' wall clocks, and the one after a restore began at the time in the era, which is the operator's.
So an outage counted too, although no owner can answer in one.

## The fix
Waits are measured in *running time*: how long the cluster has served since it was founded or restored. Each node counts it on
its steady clock, tells its peers as a link opens and every second, takes a count that is ahead of its own, and saves its count every minute.
A backup does not carry it, so a restored cluster starts at 0 when it first has a leader.

A count that is behind is dangerous, since a wait that begins at it ends early once the node catches up. So a node neither counts nor uses its
count until it leads a shard or has heard from a peer whose count is current. It returns to that state after 30 s with no leader in sight.

Two restores by a slow clock could also have the same time in their eras, and an account then missed the second. The number of the restore is now part of what marks it.

| Option | Why not |
|---|---|
| Have each shard's leader append a tick to its log | An idle cluster would write to every shard and to its backup for ever, and a wait would be only as exact as the ticks. |
| Subtract the jumps that a running node sees | It misses a clock that is wrong at a start, and the sum would have to be stored and agreed on all the same. |
| Take the median of the counts | New and wiped nodes know none, and would pull it back. |

## The tests
All are in `crates/sim/tests/account/clocks.rs`. `clocks_that_jump_ahead_leave_the_owner_three_days` and
`a_slow_clock_on_the_operators_machine_leaves_the_three_days_after_a_restore_whole` were expected to fail before. The others cover an outage, nodes that were away, and a restore.
The simulator's `skip` now adds to the running time as well as to the wall clocks.

## A bug that the fix caused
The simulator's `thieves` mode found it, in 2 seeds of 1,200. A backup held an open dispute, in which a device that a thief had put out still had its vote. After the restore, the dispute's end on the old count
was compared with the new count, and so was long past. The device lost its vote, and the owner could not outvote the thief. Keeping every such dispute open would be wrong too: one is closed only when it is next looked at, so a thief who was
removed a year before would vote again. The first remedy had the wall clocks decide whether a dispute was over at the restore. So a clock that jumped ahead could still cost
that one vote, and one that was behind could revive one. `a_device_that_was_put_out_has_its_vote_after_a_restore_only_if_its_three_days_were_not_over` shows it.

Two seeds of 3,000 then revived such a vote. The simulator's `skip` moved the running time at once, but the nodes' agreed wall time only at their next vote, so for 100 ms the wall clocks seemed days behind. It now moves both.

## The vote no longer rests on a clock
Those wall clocks were wrong even when they were right. A cluster that died an hour after a thief had put a device out, and was restored four days later, took that device's vote away, although it had never served in between.

While one of its disputes may be open, a shard's leader now writes the running time into the log, once a minute and at the dispute's end. So a backup says by itself which disputes were over. One that was not starts again at the restore, as every bar's wait does.
The objection to ticks above does not hold here: they stop with the last dispute, and no wait is measured by them.

Nothing in a backup says whether the cluster went on serving after it. A device therefore has its vote again if the backup was made within its three days, however late the restore comes. That is the safer side.
Such a vote bars no one, and helps a thief only beside a second stolen device, while a vote that is dropped lets one stolen device tie with the owner.

`a_device_that_was_put_out_has_its_vote_after_a_restore_whatever_the_clocks_say` was expected to fail before. `a_clock_that_is_behind_at_a_restore_revives_no_vote` and `an_outage_before_a_restore_takes_no_vote_away` are new.
The older test let the three days pass after the backup, which no restored cluster can tell from a clock that is ahead. They now pass before it, and the test also covers two restores in a row.

Of 1,500 fresh seeds of the `thieves` mode, one failed: 921136. Its trace shows a gap in the story, and no vote is involved. A contact gave back the thief's one lost removal, as S8 allows, after the story had counted the owner's devices. [The story now counts again](bug-new-thieves-story-counted-too-early.md).

**Cost.** One command a minute in a shard that has an open dispute, and one small row. A stolen device whose three days ended after the backup has its vote again, which it did not before.
A model review therefore found the changed test **less strict** than the old one in that case, and stricter in the others.

## Attempts to break it
An independent model tester, on real processes, had one node shorten a wait in three ways, since all take the highest count.

A node that was frozen through an outage counted all of it as it woke, and so did one whose steady clock jumped. A step of 30 s or more is now not counted. The node then takes its peers' count, and
uses none for 3 s, since what it had heard before the pause is stale. `a_node_that_is_frozen_in_an_outage_does_not_count_it` failed before.

After `trust-disk` on a node that had been off, a node that came back brought the days that the first had missed. A count now has a generation, which `trust-disk` raises, and a later generation replaces an earlier one.
Having a running node merely ignore saved counts would fail once both restart. `a_node_that_returns_after_trust_disk_shortens_no_wait` failed before.

An outage can still count for up to a minute, and a wait that began before `trust-disk` can grow by what the trusted nodes had missed.

## What it cost
One more kind of message between nodes, each second, and one small write a minute on each node. An outage of the whole cluster lengthens a wait by its own length and up to
a minute. A node that has not caught up refuses changes to accounts as unavailable, and devices try again. A cluster that was restored under 0.2.0 has no count, so
its first three days after the upgrade count as those after a restore. The count trusts every node's steady clock not to run fast, as elections already do.
