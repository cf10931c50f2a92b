# Keeping a bucket: trimming, the scrub and the second copy

## The problem

Nothing was ever deleted from a backup's bucket, and over half of its bytes were never needed again. Nothing noticed a lost object until someone ran `verify`. And once [old history](old-history.md) lives there, a lost object is lost messages.

Only the chosen designs were built. The other options have calculated figures, for 24 nodes and 256 shards.

## Who may delete

The ledger's design said that every DELETE follows an applied record that names it. We put that into [the model](../../scripts/models/README.md#rule-14) before we wrote any code.

| Option | For | Against |
|---|---|---|
| A record in the ledger for each batch of DELETEs | It is the rule as first written. | It fences claims, but not terms, and not a `verify`. A pack belongs to several shards, so no one shard's record can name it. |
| Delete what is a day old and not needed | No protocol | A frozen leader or a slow restore outlasts any time. |
| **The pointer is the record, and leaders and readers announce themselves** | It needs only the bucket, so a deposed leader or an old disk may trim safely. | Two empty PUTs and one round trip more at each election |

It is the ledger's own argument. Each side writes and then lists, so either the trim sees the newcomer, or the newcomer sees the pointer. The hour's wait is not needed for that. It is there for a store that has not synced the pointer, and for a reader that can't write.

A hold needs an end, since commands get killed. Timing it on the trimming node would begin anew at each restart, so its name has the date. That is the one place where a clock decides, and a store refuses a request whose clock is a quarter of an hour off.

## What the model found

Two things that were already there became wrong as soon as anything could be deleted.

- **Parts were named by their content.** A later copy of unchanged rows has the same name, so a late DELETE would take it. Names now have the lead and the count of commands.
- **A later head could have an earlier base.** A pack that is on its way during a fold outranks the fold's pointer, and leads to the base before. Readers now join the two.

For dropping history, it found that an abandoned object must never be deleted, and that a shard's note of a second copy outlives the follower that had it. A drop now also needs a follower that runs.

## Finding a loss

| Option | Requests a month | Verdict |
|---|---|---|
| Read each shard's head every ten minutes | 1,300 million, for the layers alone | Too dear |
| List what should be there | Few | An object that a power cut has emptied is listed. |
| **Read each object's last bytes once, a minute after its PUT, and read everything weekly** | 70 million, and 60 million for each year of history | Chosen |

The backup is mended by the copy that leaders make anyway. The follower asks the nodes what is lost, and stores it, so no node needs a way into its folder.

## What we got wrong on the way

- **A node stored a pack again whenever it was missing.** With a short wait, it so brought back what had been trimmed, and called that damage. The test of a steady bucket showed a slow leak. Only what a head needs counts now.
- **A store answers a range of an empty object with an error.** That passed for an outage, so a fold would have waited for good. The simulator's store had always answered with no bytes.
- **A copy of an idle shard tied with the damaged one,** and the hash in the pointer's name chose between them. Bases now have a number.
- **A restore read every record of the ledger,** at about a thousand a second. At the target that is over two hours for the sign-ups alone, which no run with a few hundred accounts shows. It now reads those that the nodes will replay.

## On real stores

A local cluster's nodes can be told to fold, copy and trim every second or so. `a_backup_that_was_trimmed_on_garage_is_restored` and its twin for MinIO wait until packs, rows and bases have been deleted, cut the power, and restore.
Both passed at the first try.

**With two million accounts, listings took Garage's whole network.** It keeps a bucket's index on one server, and loads as many rows as a listing asks for, whatever the prefix. Small objects are stored in those rows.
A leader lists its claims after every record, and the library asks for 1,000 names, so that server sent 130 to 260 MB/s while 256 shards copied their rows. The ledger counted as down for minutes, and `cluster history` gave up.
A listing now asks for 16 names, then 128, and then 1,000. The command also counts that copy as progress. Neither had run at that size when this was written.

## Healing

A zone that was away for five minutes started a copy of a third of all data, which left every shard with two replicas in one zone. We now replace no zone of which no node works, and no node unless every other has room for its part.
Room goes by the mean size of a replica, since a hash spreads the shards evenly, and nodes measure that only while one of them is missing. One node that is short holds back the whole replacement. Placing replicas by free space would heal more, but
placement would then no longer follow from the list of nodes alone.

## At size

One run of `lanternpost-lab scenario old-history`, from a release build without LTO, on an idle machine with 32 vCPUs. Three nodes with one lane and 24 shards shared its disk with the bucket, which answered after 30 ms.
The load was 600 messages a second from 100 accounts, and each p99 is of 6 s at most. The run took 11 minutes, of which over four went into making the stores, and it exits 1.

| | 5.0 GB | 10.0 GB | Goal |
|---|---|---|---|
| A rebuild reads | 204 MB in 3.4 s | 358 MB in 5.4 s | A tenth: met. A fifth more: **missed**, at 75%. |
| A restored node reads | 220 MB in 11.4 s | 366 MB in 10.9 s | A tenth: met. A fifth more: **missed**, at 66%. |
| The same before history has moved | 5,118 MB in 61 s | | |
| A rebuild and a restore at the target, calculated | | 70 and 90 minutes | 10 and 30: **missed** |
| A cold page, p50 and p99 of 86 | | 36 and 72 ms | 80 ms: met |
| Messages' p99, in calm and in the first backup | 23.9 and 34.1 ms | 7.1 and 9.9 ms | A fifth more: **missed** |
| The same in a rebuild | 9.3 and 11.6 ms | 9.4 and 11.3 ms | **Missed**, at 24% and 20.2% |
| The same while the bucket is silent | | 6.9 and 8.2 ms | Met, at 18% |
| A node's peak memory | 624 MB | 834 MB | Within its budget: met. Ten times the data was not played. |
| Messages that a loss of all nodes costs | 0.5 s | 0.7 s | 2 s: met |

The ratios of p99 are from one short run each, so those near a fifth decide nothing.

### Where the time goes

| At 10 GB | Took | The limit, and how we counted | The rest |
|---|---|---|---|
| A rebuild | 5.4 s | 2.7 s, for 358 MB from two senders at the 64 MiB/s that each is allowed. At 10 Gbit/s it is 0.3 s. | The bulk went at 106 MB/s, or 3.4 s, so it mostly waits for that setting. The other 2 s are the start and the promotions. |
| A restore | 10.9 s | About 1 s: 0.3 s at 10 Gbit/s, and some 25 round trips to find, claim and read | 9.3 s until all nodes had loaded, and 1.6 s to found and serve. At the bulk rate of 83 MB/s, 4.4 s of that are bytes, and the rest is 4,919 requests, many of them in chains. |

These are wall times of the phases, and rates. We did not profile them, so computing and waiting for the disk are not told apart, and three nodes on one machine show no tail.

### Fetching while a restore stores

A restored node used to fetch a batch and then store it. A thread now stays two batches ahead, and the next two shards begin early too. We ran the scenario up to its restore of all history, at a fifth of its size, on an idle machine with 32 vCPUs and without LTO. The two commits took turns.

| 1 GB on each of three nodes | `0c4c8f55` | `402516f5` |
|---|---|---|
| Until all nodes had loaded, s | 11.9; 12.7; 12.1 | 8.7; 9.1; 8.6 |
| The whole restore, MB/s | 76; 71; 75 | 98; 93; 100 |

We did not run it at 10 GB again, and did not change a rebuild.

### The first backup's cost is the disk's

In those six runs, messages' p99 rose by 31 to 61% in the first backup, from about 6.3 ms. With the nodes' folders and the bucket in memory, on another machine, it rose by 5% at 0.5 GB and by 3% at 1 GB, in one run each.
So computing and locks are a small part of it. The scenario's bucket writes to the nodes' own disk, which no real one does, and we did not tell those writes from the nodes' reads.

### What stands in the way

- **3.1% of history stays on the disks,** which is 10 bytes a message. [The trail](old-history.md#what-stands-in-the-way) is four of them, and the index is under one. We take the rest for the key records, and did not count it.
  At the target that is about 200 GB a node, and facts and secrets are as much again. With the rest, a node copies 445 GB, so ten minutes would take 740 MB/s.
- **The rates are those of two senders, and of one loading thread.** At the target 23 nodes send, so a rebuild would be bound by its receiver, which once took 209 MB/s. That would be 35 minutes.
- **The ledger is never trimmed,** and a restore still lists all of it. The calculated 90 minutes leave that out.
