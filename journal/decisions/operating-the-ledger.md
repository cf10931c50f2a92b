# Operating the ledger

The ledger's rules are in the `backup` crate. This entry is about what surrounds them: where the objects are, how nodes reach them, and how a restore knows that the objects before it are the live ledger.

## How nodes reach a folder

A follower has no port. It dials the nodes as an operator, and operators put it behind firewalls that allow nothing else. So the nodes can't call it.

| Option | Why, or why not |
|---|---|
| Carry the operations in the follower's rounds | A round begins five times a second, and a change needs up to three operations in turn. That is about 300 ms on average, against a budget of 100. Not built. |
| Give the follower a port | It needs a new certificate, a new address in the settings and a hole in a firewall. A cluster that is upgraded would not get a ledger unasked. Not built. |
| Let the follower dial a second connection, on which the node asks | Chosen. It needs nothing new from the operator, and an operation takes one round trip and its syncs. |

The link has its own thread in the follower, so that a long write of the backup's log holds up no change. Operations carry numbers and run side by side, since 256 shards open at once after a power cut.

`benches/changes.rs` in `devcluster` runs three clusters of three nodes side by side on loopback, and times 100 of each change in turn. These are milliseconds, as median and p99, from the test profile's build on a shared machine of 32 cores at a load of about 33. The bucket is MinIO.

| Change | No ledger | Folder | Bucket |
|---|---|---|---|
| Sign up | 5, 10 | 12, 19 | 16, 20 |
| Link | 7, 10 | 11, 16 | 13, 18 |
| Create a group | 10, 14 | 13, 18 | 16, 21 |
| Remove a member | 3, 5 | 6, 10 | 8, 15 |
| Remove a device | 6, 13 | 10, 17 | 12, 19 |

An earlier run, at a load of 44 with compilers writing to the same disk, had medians 4 to 14 ms above no ledger. Its p99 was up to 191 ms above with the folder, and up to 51 ms with the bucket. We did not trace that tail.

## Which folder is the ledger

Release 0.5.0 guessed whether a follower's folder was fresh: by whether the follower had seen every shard stop, by its age, and by what `cluster status` had last seen. Each guess had a case that let a removed device back in.
A live ledger needs no guess, since no change takes effect without it. But a copy of it has the same bytes, and a claim in a copy stops no one.

The first plan was to have `copy-backup` write a mark into its copy. That misses `cp` and `rsync`, which is how most copies are made, and a week-old copy would then pass for whole.
A file that records the folder's path fails when a disk is mounted elsewhere, and a copy at the same path on another machine passes it.

So the ledger's folder is named after its own inode and time of birth. Any copy has another identity, so its name does not fit, and it is cold. No mark is written, and so nothing is spoiled if the check is ever wrong: the restore only begins a quarantine.
A follower that starts on a copy makes an empty folder of its own beside it. A node's `join` reads the records under the original's name, from any copy. A snapshot of the whole disk keeps both numbers, and passes. That is the design's assumption that the ledger does not go back.

Two other things make a ledger cold, and both are knowledge rather than guesses: it is marked as retired or ended, or the operator's folder has seen a later ledger, or a cluster that was founded without it.

A backup from before the founding in which a ledger began is never combined with that ledger. Its shards may hold changes that an earlier restore gave up, and the replay would install rows among them.

## What needs the operator's word

- **A follower on an empty folder at the old path does not begin a new ledger.** An unmounted disk looks just like that. The old folder would come back unmarked, and pass for whole. So changes are refused until `retire-backup`.
- **A ledger that can't be read fails the restore.** Going on with a quarantine would be safe for three days, and would throw away confirmed removals because a bucket was down for a minute. `--without-ledger` is that word, and is also how one rehearses.
- **`trust-disk` refuses while the ledger is down.** It has every shard open the ledger, so it would stop even those that serve.
- **`retire-backup` refuses for nodes from before a later recovery.** That left no way on for a cluster whose later nodes and ledger were both lost, so `trust-disk` has `--without-ledger` too. It asks for `--off`, and begins an era above the lost one.

`--missed` is no longer asked for beside a live ledger, whose claims name every era that has served.

## A bucket's key

Files take their key from each node's settings. For the ledger that would mean editing and restarting every node in the right order, and giving the key again to `restore` in an emergency.
Putting the key, sealed, into the replicated word on the ledger was tempting. But after a power cut no shard serves until the ledger answers, so a key that had expired could never be replaced.

So `cluster ledger` hands the key to each node, which tries it and keeps it beside its settings. The operator's folder keeps it too, for tokens and for `restore`.

## What a tester found

A model that tried it as an operator found eight faults in half an hour. Most came from one habit: checking an action against the state that we expected, and not against what it would give up.

- Naming a ledger retires the last one. It did so for a key that could list and not write, and while shards waited for the old ledger after a power cut. It now writes a probe first, and needs every shard to serve.
- `cluster upgrade` named any bucket that the operator's folder had a key to. On a rehearsal's cluster that began a later ledger in the real bucket, and a real restore took it. Now only `dev`'s folder is named unasked, and a bucket with a live ledger takes no other.
- A folder that had moved, a copy at the old path, a node that had missed the key and a key that had just been replaced each drew advice that was wrong.
- `verify` checked each record, and not that none was missing.

## `dev`

A follower would double `dev`'s disk, and scripts kill and restart its nodes by themselves. Its nodes share a machine, so they write to one folder directly, as they would to a bucket.

## What the stores did

`object_store`'s folder makes any missing parent, so a ledger whose disk had been unmounted would list as empty and be filled again. The store now compares the folder with the one that it opened, before and after each operation.
Garage 2.2 and MinIO gave the same answers as the model in memory, including listings past one page and after a name that does not exist.

MinIO's tests first took a minute for each start. That was ours: the check of its health waited for a connection to close that it had asked to keep open.
