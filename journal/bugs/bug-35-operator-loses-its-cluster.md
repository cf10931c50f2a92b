# The operator's folder lost its live cluster

## How it showed
After a restore that was never carried out, or with a copy of the folder from before a restore, `status` and `backup` said
"another node is at its address". A further `restore` then went ahead beside running nodes. In 0.2.0, moving all nodes one
at a time lost them too, which had since been fixed.

## The cause
The roster was taken for the truth. `restore` gave the old nodes up at once, and a report from a node with an unexpected
number was thrown away. The guard in `restore` read that error as "nothing runs".

## The fix
Any node of the authority is a way in. The operator takes the newest map of the latest era that any address shows,
corrects the roster from it, and asks the nodes that were news. That one rule also covers moved nodes and nodes that
another copy of the folder added. A restore is only *pending* until a map of its era is seen, and both sets of addresses
are asked meanwhile. Once an era has been seen, nodes of earlier ones are named as such, and never followed.

The guard no longer goes through `status`. It refuses if anything of this authority answers at an old or a new address.

## The test
`the_operator_keeps_the_cluster_through_a_restore_that_is_given_up_or_that_it_missed`, on a real process.

## What it cost
`roster.json` has two optional fields more. A pending restore's addresses stay in `cluster.json` until the next restore.

## Attempts to break it
- The new `restore` went ahead beside running nodes of 0.2.0, since it took an answer that it could not read for no
  answer. Such a node now counts as running, and `status` and `wait` say to upgrade it.
  `a_node_of_another_version_is_named_as_such_and_counts_as_running` and `a_wait_says_why_a_node_has_not_answered` show it.
- With a wrong number of shards in `roster.json`, `cluster backup` went by that number and exited 0. The map now corrects
  it: `the_map_corrects_the_number_of_shards_which_a_backup_goes_by`.
- A restore that counted fewer restores than an earlier one ranked below it: see [bug 5](bug-05-old-nodes-outlive-a-restore.md).
  After that fix we restored a real cluster twice, and then from a folder and a backup from before both. Devices that
  had seen the second restore sent and read again, and no message of the backup or from after it was missing or doubled.

## A restore that the operator's folder has not heard of
If the folder *and* the backup were both from before an earlier restore, and no node answered, the second restore got a later
era, by the clock, but not a higher count. A device that saw the lost restore could then give a message another `seq` than a
new device did.

The likeliest way there is to lose the operator's machine along with the restored cluster, and to go back to the same backup.
So `restore` now also leaves an empty file `restored-N` in the backup's folder, and counts on from the highest.
`a_restore_from_an_old_folder_and_an_old_backup_counts_the_restore_before_it` was expected to fail until then. A backup that
can't be written still restores, with a remark. The files raise the count by 16 at most, since otherwise a nightly rehearsal
would use all 255 within a year. That is the cost: a rehearsal from the same folder can spend a count.

## Still open
The second restore may be from another backup, or from a copy without that file.
A copy of the folder [now asks the operator](bug-0.4-operators-word.md). `limit_a_restore_counts_an_earlier_one_that_folder_backup_and_operator_all_deny` shows the repeated count after a wrong answer.

Everything that this restore reads is then just as it would be had the first never happened, except the clock. To be right, it
must choose a higher count than it would itself have chosen at any earlier moment. So the count would have to rise with the
clock, and it has 255 values, since stored read marks hold it in one byte. A wider number would not help if the clock is wrong,
by [the argument for rollbacks](bug-38-two-seqs.md#what-no-design-can-do). Refusing would refuse every restore in which no old node
answers, which is all of them.

So only the case with a wrong clock is beyond any design. With a right one, a wider count would close this.

A second look found two ideas that the argument leaves room for, and both only narrow the bug. A count that also rises each month would last 21 years, but the likely case is two restores within hours,
and a clock that is far ahead would use up every count at once. A random step would have to be large to make a repeat rare, which leaves a handful of restores, and half the time the later restore would get the lower count. Neither was built.

**The attempt** is commit `c10cf11a`. It keeps the count, and has a log's first place after a restore start from the clock, at two places a second, which fills the 32 bits in 68 years. A device adds its 2^40 only if it has lost a place at or above that floor.
In the simulator, the last restore came a minute after those that it had missed.

| What the restore missed | Result |
|---|---|
| One restore, and 3 messages | One `seq` |
| One restore, and 300 messages | **Two `seq`s.** The log had outrun the clock. |
| Two restores, and 3 messages after each | **Two `seq`s.** The missed count was higher than any floor within the new one. |

It was taken out, since it would have changed every `seq` after every restore, and mended only the first row.

The third row shows the bound. A restore that knows of the one before it must not trust the clock, so it has to step over all the N places that an era may use. One that has missed k of those must therefore be k steps further by the clock alone.
So a `seq` needs the bits of N, and those of the cluster's life divided by the least time between two restores. With today's N of 2^32, a minute and 30 years, that is 56 bits. Edits and read marks name a message by 40, and a JSON number has 53.
An N of 2^28 would just fit into JSON, with nothing left for rollbacks. That changes messages, caches and accounts' indexes, and was not built, so this is not shown to be impossible.
