# One reading of a backup

`verify`, `restore` and `copy-backup` each had their own checks, and six scripts showed them disagreeing. They now share `Source::read`. A restore leaves out only what its operator gives up, what only a follower needs, and the backup's own ledger, in place of which it reads the live one.

## How much a restore reads

| Option | Why it lost or won |
|---|---|
| Only the links, as before | It finds no missing piece or segment, and a damaged part stops `node join` after the ledger has been claimed. |
| A listing, or one byte of each object | It finds what is missing, but no flipped bit, so `verify` would fail where `restore` passes. |
| Every byte, which we chose | The two can't disagree. |

The price is time: the operator's machine reads the whole backup before any node begins, old history too, which no node loads. We did not measure that at full size. An operator who has just run `verify` can skip old history and files with the two options that give them up.

The reading of a cut now loads each shard's rows once, where it used to load them up to three times.

## When a copy counts

A copy saves its cut last. We first meant to refuse every cut that is not whole. But the way back from a lost bucket of old history is a copy to a new bucket, and one damaged piece would have barred that. So such a cut is saved where there is no other, and the command still fails.

Two sound backups can each be further in some shard, and a restore then refuses both. The copy finds that out by saving its cut in a draft of the target, and asking the restore's own code what the draft holds. A second comparison of ranks would have been the same logic written twice.

## Reading side by side

In [the fourth run](../measurements/where-the-time-goes.md#the-backup), `verify` took 22 minutes for 65 GB with a fifth of a core. It took one shard after another on one thread, and waited for each batch of rows to end before it asked for the next.

Eight threads now each take a shard, or a batch of the ledger's records, and keep 16 requests under way. A segment and its index are one request, and rows are no longer merged just to be looked at. Every byte is checked as before.

These are single runs on ten quiet cores, which MinIO shared. The backup had 963 MB in 64 shards, and the ledger about 550 MB more.

| `verify` | `5eabd75b` | Now |
|---|---|---|
| On loopback | 3.4 s | 1.5 s |
| Through a relay that adds 30 ms | 16.8 s | 7.0 s |
| Of that, the backup's parts | | 1.2 s, or 800 MB a second |
| The ledger's records | | 1.3 s |
| Finding the cut and the ledger's end | | 4.5 s |
| CPU; most memory | 4.7 s; 223 MiB | 4.1 s; 379 MiB |

The last of those stages grows with the shards, and not with the bytes. So we calculate 20 s and then the store's own speed for the full size, at about 2.5 s of CPU for each GB. `restore` reads only the ledger's last records, and took 3.1 s on loopback at a size of one GB. A node then loaded that GB in 2.8 s.

A fixed 128 requests would have been simpler. But on a line of 1 MB a second the first of them would end after three minutes, and a command gives up on a store that answers nothing for 30 s. So large reads pass a window, which begins at the former 16 and widens while answers take under 2 s.

We did not trace why Garage moved four times the backup's size. The ledger, which `verify` reads too, is over half as large as the backup.

## Following the layers

That test had hardly any layers, and so it missed a second cause. In a rehearsal on six nodes, with a store that took 45 to 90 ms, `restore` needed 107 s and each `node join` 46 s for only 1.5 GB.
A shard has up to 600 layers, and each link names the one before, so more requests at once don't help. `restore` follows the first shard's twice.

But a writer's packs are numbered. A reading now fetches whole packs, up to 32 ahead, and all shards share them. It keeps a layer's writes from there if they are small, and checks every span as before.

These are single runs on a busy machine, with 400 s of layers in 21 shards, 31 MB, and the relay of 30 ms. The last is a test build.

| `verify` | Seconds | CPU |
|---|---|---|
| `5eabd75b` | 35.3 | 3.0 |
| Side by side | 20.0 | 2.6 |
| With packs fetched ahead too | 3.4 | 0.5 |

A node that joins now also reads the parts of those packs that are of other shards, which is about 32 MiB for each former leader at most.

A shard's folds are still followed one by one. There are up to 1,024 after a week, which at 70 ms would take 72 s, for 128 shards at once. Their names can't be guessed, but a listing would give them.
