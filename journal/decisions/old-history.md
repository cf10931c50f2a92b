# Old history in a bucket

## The problem

The target keeps 44 TB after a year, and every byte was on three disks. From measured rates, a node's rebuild was calculated at 7 to 17 hours, and a restore at over 20. We wanted both to serve before they have the history, without ever trusting one
unsynced copy, and without any send waiting for a bucket.

Only the chosen design was built. The other options have calculated figures.

## The limit

A node can't serve before it has its keys and whatever history no bucket has yet. At the target that is about 17 GB of accounts and 30 GB for two days of messages, or 12 minutes at the default 64 MiB/s from one sender, and half a minute if 23 send.
A cold page can't take less than one round trip to the bucket.

## Which objects

| Option | A page of 50 messages | The index | Verdict |
|---|---|---|---|
| The backup's own segments, as first planned | A fold has ten minutes of a shard, so most of its runs are one burst of about six messages. A page takes about eight requests, and up to 50. | 4% of history, and 20% for quiet conversations | No |
| Merging those segments in the bucket | One request | 0.2% | Reads every byte from the bucket again, though the disks have it sorted already. |
| **Segments of their own, from the leader's disk** | One request, or several side by side | 0.2 to 0.9% | Chosen. The encoding and the runs are the backup's. |

A conversation moves only once it has 8 KiB to move. Otherwise each quiet one would add a row of the index every day for a message or two.

The rows that name these objects are ordinary keys. So **a shard's state is its keys and the records that have not moved,** and the objects hang on it as files' pieces do. Copies between replicas, followers and restores needed no new protocol to serve first: they
skip what is below a log's floor. The bucket's backup begins a fresh list of history once a third of the old one has moved.

## When a copy may go

Every replica checks the wait and the second copy as it applies the drop, so a leader's bug or stale view drops nothing. The wait is in running time, which an account's waits use too.
The object is read back *after* the wait, and compared with the leader's own records from the floor on. That also proves that the segment skips no record, and is of this history and not of one that a restore has lost.

A pass stores all that it can, and the next begins only when all of that has been dropped. So nothing records how far each log has been stored, and a cluster whose drops are held up stores no more.

## No command may need the bucket

We expected only pages to read history. A command that waited for the bucket would stop its whole shard, and these did.

| Who read old records | What it does now |
|---|---|
| One send in 256 shares two bytes with one of its device's last 256 ids, and reads that entry, however old. | A row keeps five more bytes of each such id. Only a true repeat goes to the bucket, outside the command, for its receipt. |
| A message names its author only once an epoch, so today's page read last year's record. | A row keeps each author whose record has moved. |
| `Open` and `CancelAttempts` listed 256 receipts. | They list those on the disks, and at least the last. Devices of 0.5.0 already take any suffix. |
| A chain end keeps the digests of three days. | It stops at the floor, so it bridges at least one day. |
| Changes to groups read controls and facts. | Those stay. |

For the ids we also considered having the leader read the candidates before it proposes. That stores nothing, but 0.4% of sends would fail whenever the bucket does, each for as long as the outage lasts.

Queries run on threads that may wait for a disk, but a hung bucket would take them all, and the simulator has no thread to block. So a read that lacks a run fails and says which. The lane fetches all of those side by side, and runs the read again.

## What we got wrong on the way

- **We let a shard list everything when a device's cursor had moved,** to spare a request. The simulator's comparison of inboxes with shards failed in 5 seeds of 200. The shard now checks the cursor in the bucket, and the gateway asks again without one if that fails.
- **Every check of a log names its first checkpoint,** which has nearly always moved. With the bucket down, any doubt stopped that conversation. A device now asks again without it, and takes only a yes.
- **While the bucket was silent, one read at a time waited for it.** A device that was alone on its node was always that one, and met the wait at each step. Now none waits, and the requests go out all the same.
- **A late PUT can undo the wait.** In seed 57 the bucket lost an object, a stray copy of its PUT landed just before the read-back, and the next power cut took that too. The story's wait was 1 s, and its strays took up to 7 s. No reading can rule this out,
  so the promise assumes that no request is under way for most of a day, and the story now keeps its strays under half of its wait.
- **A copy may lower a floor,** after `trust-disk`. The receiver's last record then matches, and the records that it has swept would never be sent. It now starts afresh.

## What a tester found

No story on MinIO or Garage lost a message. Three left the old ones unreadable, and all three came from tying history to something that only usually goes with it.

- **Its key was the ledger's.** After a restore without the ledger, no node had one. `status` and `wait` now hand out the key of each bucket that a shard names.
- **Only the scrub could call an object lost.** One that devices failed to read stayed lost for up to a week, or for good once the backup had ended, while `mend` said that it had nothing to do. Nodes now report what reads find, and try those runs again,
  which also ends a stale `out_of_reach`. `mend` reads everything.
- **The backup could move without it,** by `backup --follow` after the ledger had left, or by a `cluster history` that failed halfway. That backup kept up, and a restore from it looked for old history there. History is now copied first.

**A device whose last checkpoint had moved could not send there.** A new process doubted the log only to hurry its check, and a doubt stops sends. It now asks without doubting, and so stands where a process that kept running does: the store still refuses an entry
that follows a lost one, or a lost key. Each later entry then left a loose checkpoint, and the 63rd stopped it again. So it asks about the loose ones alone, and lets the head stand for them. We did not let the shard vouch for a moved checkpoint by its place,
since an old rollback may have used that place twice. A device that has missed several key records still waits, since a page can't say that it leaves a seal out.

## Reads that always get further

[A soak](../bugs/promise-checks.md#two-more-soaks-with-old-history) had new devices take up to 113 s to become current. Its record and logs show two things.

- **Round trips by the entry.** Three of the late devices held messages for at least 12 to 40 s while they waited for proofs of removed devices' chains. A chain is linked backwards, so each run was asked for only once the one after it had come.
  A device's own earlier entries were read in the same way, and so were the up to 64 checkpoints of a check.
- **Retries that began from nothing.** In the calm at the end, the nodes logged 100 times in 40 s that the bucket did not answer in time. A refused read lost all that it had fetched, the soak runs with no cache, and while the bucket counts as silent the requests go out all the same.
  So every retry asked for everything again, which kept the bucket slow. The default cache is no remedy, since a full one gives new runs little room.

The machine's load was 90 to 218, and the record can't tell how much of the rest was that.

| Change | What it does |
|---|---|
| A walk along a chain asks for up to 1 MiB before the run that it lacks | It judges the distance by its last eight steps, so a short or sparse chain reads nothing in vain. |
| Checks, repeated entries and short times of membership ask side by side | One round trip, where each place took one |
| Runs that follow each other in an object share a request | A page takes one GET for each object, where it took one for each 32 KiB. |
| A page ends at what it lacks, once it has taken 1 s, 16 rounds or 4 MiB | It replaces the bound of 32 entries, which was too many for a slow bucket and too few for a fast one. |
| A refused read's runs are kept for a minute, and a request may take 30 s | The next attempt finds them, even with no cache. A lane keeps 16 MiB of those at most. |

We did not keep the digests on the disks, which would need no bucket at all. That is 32 bytes for each message, three times what stays now.

In the simulator, a new device needs a proof of 200 messages of 12 KB, and a hundred other messages, with no cache.

| The bucket's mean round trip | Before | After |
|---|---|---|
| 0.4 s | Not current after 18 s, when the test gives up | 2.2 s |
| 3 s | Not played | 20 s |
| 12 s | Not played | 57 s |

On real processes with MinIO and no cache, a new device needed a proof of 1,000 messages among 12 MB. With 30 ms to the bucket it had taken 11 s, and now took 1 s and 17 requests. With 300 ms it took 5 s. Each is one run on a busy machine.
These changes were measured only together.

## Measured

One run of three nodes with one lane and 8 shards, 3 million messages and MinIO, all in memory, on a machine that other work kept at a load of about 50. The wait was 5 s. `lanternpost-lab scenario old-history` has the figures under load.

| | Before | After |
|---|---|---|
| A node's history, and its tree | 891 MiB and 14 MiB | 16 MiB and 17 MiB |
| What a restored node loads | All, by its design | 32 MiB, in 0.6 s |
| Objects of old history | | 222, of 4 MiB |
| From the command's end to the last drop | | 47 s, at the default rate of copies |
| A node's resident memory | 225 MiB | 415 MiB, which it reached while it read back and swept |

## What stands in the way

**The trail.** Four bytes for every command stay in the tree for good, so that a backup of any age can [notice a fork](../bugs/bug-new-fork-in-a-trimmed-log.md). They are 12 of the 17 MiB above. At the target they come to 55 GB a node each year, beside 12 GB of index, and
the 47 GB that don't grow. So a second year adds 59% to a rebuild, where the goal is a fifth, and without the trail it would add 20%. Cutting it short would let a backup that has been away for a day miss a fork, and we did not want to buy the figure with that.
It could become a log and move like the others, once the three callers that ask for a moment can wait for the bucket.

**Facts and secrets** stay too, at about 200 GB a node each year. They are rows that commands read and the ledger holds, so moving them needs a rule for which of them no command can ask for.
