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
