# A backup that follows

## The problem
A restore from last night's backup lost a day of saved messages, and let removed devices and members read again. Two scripts
showed it: remove, restore, and let a contact write before the owner is back. No device can make that good, since
the one that knows is asleep. A third script killed a node during a backup, and the backup was given up. The earlier design,
in [backups.md](backups.md), froze every core for two round trips, and copied everything each time.

## One mechanism for both kinds of backup
A copy of a shard, taken at any moment, plus its Raft log from there, gives the shard at any later index. So copies need
no common instant, a failed copy is simply taken again elsewhere, and a single backup is a follower that stops at its first cut.
The freeze is deleted. Only the cut needs care.

## Finding cuts five times a second
Only the last was built. The others were ruled out on paper, so they have no figures.

| Design | Why not |
|---|---|
| Freeze all cores in each round | Two round trips to the operator, five times a second, is 1% of all time at a round trip of 1 ms. That is the p99. A node that is slow to freeze stalls all. |
| Cut by timestamps | A clock would decide an answer. |
| Read all commit indexes twice, and cut between | Under load the two readings always differ, so it never closes. |
| Work out causes from the commands' contents | An entry's epoch is checked by a query that leaves no trace in the entry's shard. Every later command would need a rule. |
| Take all there is, and repair on restore | References to lost *facts* can't be repaired by the store, and would occur in most restores of a busy cluster. |
| **Markers, after Chandy and Lamport** | Chosen. Nothing waits, and the log's format is unchanged. |

Markers miss causes that travel through a device, from one gateway to another. That is safe for the store, which trusts no device: each
of its rules across shards is checked by a gateway, so the cause travels between nodes. What can slip is the order of one
device's messages in two conversations, within the lost last moments.

Three details came from looking for counterexamples before writing it:

- A leader notes its *committed* index, not its applied one. A follower can apply an entry before the leader's own disk has it, and answer a query from it.
- A node that restarts forgets the marker, and would speak as if before it. So the second question of a round, which fetches the logs, also asks whether the note is still there.
- The host acts on a frame at once, while the gateway's messages wait for the next turn. So markers are taken out of that queue.

## A shard with no leader
The first plan was that cuts simply wait for it. But that is the very case that a restore is for: most of one shard's disks are lost,
and the rest of the cluster runs on for the minutes until someone acts. Waiting would lose those minutes everywhere. And no protocol
can give a true cut then, because the shard's last entries may be on dead disks while their effects are elsewhere.

So cuts go on, and a restore mends what it can, from the commands since the last whole cut: it makes `Register` and `Claim` again, and leaves out
`Told` and `Confirmed`. The match over commands is exhaustive, so a new command must say what it rests on. Lost facts return only through devices.

An account can be lost whole while another shard keeps its standing. `Register` is denied for it, so no removal would ever have reached that shard. A restore
now leaves the registration waiting, and the account's creation takes it up. That shard is not told the first standing, which would bar the devices that were linked later.
Writing the test showed a second fault: whoever took the lost account's name had it abandoned, as a sign-up that had stopped halfway, and then it could never return. A receipt now undoes that.
One gap is left, found on paper. Facts come back one at a time, so a lost rotation can publish a standing that lacks a device linked after it, and that bars the device where its messages survived.

## Waiting for the backup
A receipt written to each shard's log would keep idle shards writing five times a second. Instead the next marker carries the number of the last saved
round, and a gateway compares it with the markers that it had seen when the removal was finished. The only durable state is one bit on each node,
that a backup follows. It spreads like a marker, so any majority that commits a removal has passed it on first.

The limit is 8 s, not 10: a command's default time limit is 10 s, and a user whose backup has just died should get the answer, not a timeout.

## Where the log comes from
A ring of recent commands in memory would cover seconds, and a follower that restarts would then copy terabytes. The Raft log is
already on disk, the same on all replicas, and outlasts a node's restart. A follower is treated like a replica that is behind. Leaders keep
unfetched entries in their cache, so a follower that keeps up causes no disk read.

## The folder
The manifest is replaced at each cut, which costs three fsyncs a round on the backup's machine. The alternative, cuts as records in the
log, can't tell a torn end from a damaged one, and a restore would then silently go back. A copy is a list of immutable files with
their hashes, and the log's closed files never change. So history files can later be listed in a copy as they are, and a new copy can name the files that the folder already has.

## Telling two logs apart
A term and an index name an entry only while no shard's disks are all put back. A test of that case failed once, with both logs mixed, and was at first given a wait that hid it.

| Design | Verdict |
|---|---|
| A random tag of the leader's in each entry | Raft writes some entries itself, and the tag of the last trimmed one would have to be kept. |
| A running hash in the replica's checkpoint | Replicas upgrade at different entries, so their hashes would differ for ever. |
| **A running hash in the shard's own state, of commands of version 2** | Chosen, and the only one built. It travels with every copy, and all replicas begin it at the same command. |

A leader's note carries the hash at its committed index, for which it hashes the few entries that it has yet to apply. The check of terms is deleted, so one rule is left.
A follower that finds a fork would within seconds replace the only copy of the lost messages. So it first sets the last cut aside, by hard links.

**A fork in a log that was trimmed too** went unreported, since no replica could give the entries that lead to its hash. The fresh copy now tells: an increment
finds out whether the shard lacks a record of the last copy, and that is reported as a fork (`a_backup_reports_a_fork_in_a_trimmed_log_if_its_copy_has_a_lost_message`).
It costs nothing, since the increment made that comparison already. One node that returns with an old or empty disk just as the backup does caused no false report in 24 seeds
(`a_backup_that_returns_to_trimmed_logs_reports_no_fork_where_there_is_none`).

That attempt closes only half. If the lost message is in the backup's log and not yet in a copy, the shard lacks nothing that the follower can compare, since the follower applies no commands
(`a_backup_reports_a_fork_in_a_trimmed_log_if_only_its_log_has_a_lost_message`). [A trail of hashes](../bugs/bug-new-fork-in-a-trimmed-log.md) has since replaced that comparison, and closes both halves. Two other ways to close the rest were not built.

| Way | Why not |
|---|---|
| Keep the last cut whenever the log is out of reach | That is the ordinary case for a backup that runs nightly, so each run would keep a folder and raise a false alarm. |
| Have each shard keep its running hash at every leader's change | It changes the replicated state, and the list grows with every election. |

## Keeping the log short
At first the log was never folded into the copies. Copying a shard again stopped all cuts meanwhile, and with them all removals. Now a shard may have two copies, each with its own
log, and a cut takes the newest that has reached it. Sharing one log would save a few seconds' entries, but a copy can begin in the middle of a stretch, and would need a check of its own for forks.
The rule counts the whole folder's bytes, since log files are shared and one idle shard's old copy would keep them all. History is never deleted, so a restore still grows with the data.

## Order across conversations
Chaos showed 5 and 36 messages out of order, in two runs of 800,000 shows. A story with sleeping readers reproduced it in 9 of 1,000 seeds, and in none after two fixes.
A message that had been sealed before the loss went out after it with hints to lost messages, which order nothing. Hints are not signed, so each attempt now gets fresh ones.
And forgetting lost messages let the count of saves go back, so that such a message seemed to cover later ones.
The first guess, that readers let go of a void hint too early, was wrong.

The checker had excused too much. A message of the last 2 s could be missing on any device even if it had survived, and someone who joined then was owed nothing ever after.
A message now counts as having survived if a device that was away at the loss shows it. At first any late show counted, but in one run three
devices showed a lost message 15 s later, most likely because they had held it back. Now the lab waits for a joining to be confirmed, which also keeps its admin awake to repeat it: one run had stalled for a minute on a sleeping admin.

## Figures
All are from a development build, on a 32-core machine that other work kept at a load of 50 to 190.

- 3,000 seeds of the simulator's mode `follows` pass. They hold 6,163 removals confirmed as backed up, 1,172 shards left behind and 556 shards copied again.
- Seventeen guards were removed, one at a time, and a test failed for each. With removals confirmed by any cut, the seeded stories fail too.
- The cost in p99 could not be told from the noise. `steady.toml --scale 0.1`, in turns, gave 89, 97 and 60 ms without a follower, and 309, 53 and 34 ms with one. Each followed the machine's load.

One later attempt used a release build of `da85589` on a quiet 32-core EPYC VM: `steady.toml --scale 0.4`, three runs each way, in turns. All six were stopped
at a limit of 78 s, before they reported. 

What worked was one long run on separate machines, with the follower started and stopped by the clock, so that both cases share one setup and one set of machines. Two tries with a fresh cluster for each run
were lost because their setup outlasted their slot. Each figure is the p99 of one block, after a pause in which the follower catches up.

| Commit and machines | Without, ms | Following, ms | Medians |
|---|---|---|---|
| `0195667`; three nodes of 4 cores, one generator (its lag was 3.9 ms at p99) | 29.1, 31.0, 25.7, 32.4 | 28.0, 30.0, 39.1, 49.6 | 15% higher |
| `c134594`; three nodes of 8 cores, three generators (0.4 ms) | 16.1, 11.1, 12.3, 14.5, 13.2, 10.9 | 17.1, 13.3, 13.3, 12.7, 11.9, 14.2 | 4% higher; the means 6% |

The goal was under 10%. The second run meets it and the first does not. In the first, the one generator was busy, and the p99 was twice as high with or without a follower. Blocks differ by more than the effect, so
neither is precise. Each run had one wait of 6 to 9 s soon after a follower was stopped. In the second it was a new device that had not yet begun to send, probably behind a removal that was waiting out the 8 s.

## Wrong guesses
- `confirm_group` compared eras only while it ran. Asked after a restore, it confirmed a removal that had been lost.
- Replacing the shares was taken to be a removal like the others. It had never waited for confirmation at all.
- Chaos found that a message can be saved and shown just before the cluster is lost, while its answer is not delivered. The restored cluster lacks it, so its sender settles it
  as refused. The checker now excuses that, within the 2 s.
- The simulator's first check compared each shard's standing with the account's sending epoch, and failed 24 of 39 seeds. The check was wrong: adding a device
  starts an epoch but publishes nothing. It now compares the shards with each other and with the journal.
