# Backups in a bucket

## The problem

One follower carried every byte into one folder. At the target's 44 TB, a first backup was calculated at 29 hours, and a restore at over 20: one thread checked it all, and then 24 nodes pulled it from one machine. That folder also
holds commands, so it can be read only with every old rule. We wanted the nodes to write to a bucket side by side, to lose at most 2 s, and to leave objects that old history can later be served from.

Only the chosen designs were built. The others have calculated figures, at list prices of $5 for a million PUTs and $0.40 for a million GETs.

## How many requests

| Design | PUTs a month, for 24 nodes and 256 shards | Verdict |
|---|---|---|
| An object for each shard each second | 663 million, or $3,300 | The simplest, and each shard's objects could be listed. Too dear. |
| **A pack for each node each second** | 62 million, and about 13 million for folds | Chosen. Receipts have since doubled it. |

Packs make it hard to find a shard's latest state. Listing every node's packs takes longer the older the bucket is. Logging each head in Raft would make idle shards write. So a leader writes a pointer that names its own packs, and each pack
ends with its heads. With inverted numbers, a new leader needs two short listings and two reads. At first we ranked pointers by their count of commands. A deposed leader's last word would then have hidden its successor's packs, so the term comes first.

## Commands or rows

| The last minutes are | For | Against |
|---|---|---|
| The Raft log, as for a follower | It is on every replica's disk already, and costs the shard nothing. | It needs the old rules. Turning it into rows takes the follower's inventories, which scan every key and are a tenth of the data, and which we could not delete. |
| **The writes themselves** | A fold is a merge of bytes that the node has just sent. `verify` and a restore apply nothing. | A tap on each write, a flush of the leader's caches each second, and 15 s of writes in each replica's memory. |

We began with the log, and changed our minds over the inventories. A layer may repeat earlier writes, so a new leader needs no exact boundary, only writes that reach back far enough. That rests on the store's caches never deleting a row when they write back.
The simulator compares the bucket with each leader byte for byte, after leaders have changed many times.

## Why it needs the ledger

Nodes that write by themselves have no rounds, so they can't [take accounts after messages](cuts-without-markers.md). The ledger is ahead of every message, though, so the backup goes wherever the ledger is, and is one more field of the word that names it. It gets the ledger's claims,
keys and retirement for nothing. A copy reads the heads, and then lists the ledger once for each tier. The end of a restore is the same code as for a follower's folder.

The follower's folder keeps its own format. Its witness, its forks and its lists of files are well tested, and a cluster at version 5 needs it. It becomes objects by a restore onto a scratch disk, which works for every release.

## Measured

One run of a development build, on a machine that other work kept at a load of 80 to 150, so the times show only that nothing is far off. Three nodes had 64 shards and 1.5 million messages, and MinIO was on loopback.

| | A follower's folder | The bucket |
|---|---|---|
| The first backup, of 457 MiB | 6.6 s | 12.5 s, with moving the ledger |
| `verify` | 1.7 s | 1.9 s |
| `restore` | 5.4 s | 2.4 s |
| `node join` | 15.4 s | 13.4 to 16.0 s |
| Bytes that the restored cluster wrote until its backup was whole | All, to a new folder | 7 MiB of rows, and no history |

In the simulator, 480 short messages to 24 groups in 16 shards took 41 packs in 13 s, and 825 bytes each. A message is about 310 bytes of history, so rows, links and heads are most of a quiet shard's packs.
We have not measured what the tap and the flush cost a message's p99.

## What we got wrong on the way

- **A trail with no step passes for any history.** That suits a follower, which never outlives a restore. A bucket does, and the restored shard would have kept the segments of the messages that it had given up. It now needs the very step.
- **The first witness came a second late.** A leader compared itself with its head once it served, and so could save messages that a restore then lost. The opening now waits for the comparison before it claims.
- **A copy was to be a link in the chain of layers.** Layers would then have waited for it, and a copy that outlasts the backlog would never have ended. A head has two links instead.
- **A leader that was cut off called its shard backed up,** since it saw no writes, while its successor had saved more. The simulator holds the status to its word, and found that in about one seed of a thousand. A look now counts only if the leader hears a majority.
- 12 of the first 200 seeds failed after a restore without a ledger. That was the simulator, which went on offering the bucket to a cluster that had done without it. No runtime does.

## What a tester found

All four faults took the absence of something for an answer.

- **Clocks chose between a copied cut and the nodes' heads,** and among cuts. With the nodes five minutes slow, a restore took an old single backup, and lost all 107 later messages. Eras and commands now decide, shard by shard.
  When each side is further in some shard we could mix their heads, but only if both follow one ledger. We refuse instead, and let the operator give the messages up.
- **A hash chain can't show that its end is gone.** Without a shard's newest pointer, the last leader's head looked whole. The options are below.
- **A cut was dated by its newest shard.** It was called 2 s old while three shards lacked 20 s. It now takes the oldest, and a leader that hears no majority does not advance its shard's time.
  An idle shard therefore makes a backup look old. A heartbeat would cure that, at a PUT a second for each idle node, so we say that it is unknown.
- **An old disk was asked whether there is a backup to compare it with.** Having every opening look for a head costs a request that a follower of 0.5.0 does not know. An opening lists the ledger's marks anyway, so a shard now leaves one
  before its first pointer. The mark names the era, since disks that an operator has trusted would otherwise stop again at their next power cut.

| To notice that the newest object is lost | Cost, calculated | Verdict |
|---|---|---|
| A receipt only when a node falls idle | Nothing at the peak | The last pack of a node that dies while busy has none, though the status has called it saved. |
| Every object twice | Twice the PUTs and twice the bytes of packs | It would lose nothing. A scrub is the better way to that. |
| **An empty receipt after each** | Twice the PUTs, or $310 more a month for 24 nodes, and one more round trip | Chosen. It is one rule for packs, pointers and cuts. |

## What comes next

[Deleting and the scrub](keeping-a-bucket.md) have since been built.

1. **Deleting.** Put a rule for it into the ledger's model first: a DELETE follows an applied record that names it. Candidates are packs that every shard has folded past, and rows and bases behind the last copy. Those are over half of the bytes. A cut in a token or in `cuts/` must hold its objects.
2. **Serving before the history,** which was then [built another way](old-history.md#which-objects). `Contents` already gives rows, segments and layers apart. A node would load the rows and layers, merge the segments' indexes into its own, and read runs on demand.
3. **Merging segments.** A busy shard gets one every few minutes, so a quiet conversation's runs are short, and a copy's list grows by some 20 MB a year.
4. **A scrub,** which mends a lost object from the replicas.
5. **A first copy that resumes** under the next leader. Its segments are named by their content, but only a finished base lists them.
6. **Single backups by the nodes.** Today they pass through the operator's machine, since a cluster whose ledger is elsewhere has no order between its nodes.

A hash chain is read one link at a time. That is up to 600 layers and 1,024 folds, or about 50 s at 30 ms each, for 16 shards at a time.
