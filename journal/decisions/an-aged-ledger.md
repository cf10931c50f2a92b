# An aged ledger

## The problem

A leader lists its latest records before it writes, and so does a shard that opens. After a year a shard has 1.2 million of them in one folder, and [every change failed](../bugs/bug-0.6-aged-ledger-slows-every-change.md).
We first took this for a fault of folders alone. MinIO has it too: listing the last name took 1 ms among 20 objects, 12 ms among 4,000, and 130 ms among 200,000.

## The options

We built only the last.

| Option | Verdict |
|---|---|
| Put each 4,096 records in a folder of their own. | MinIO then took 3 ms among 200,000. But it changes the format, and helps no ledger that is old already. A program of 0.6.0 would also take the ledger to end where the new names begin. |
| Always walk by name, until a record is missing. | A restore would take a lost record for the end, and drop the changes after it. |
| Have the follower remember where each folder ends. | It still reads each folder once, which is just when every shard opens after a power cut. It does nothing for a bucket. |
| **The asker says where it expects the end, and the store confirms only that by name.** | Chosen. Any other finding leads to a real listing. No format changes, and a follower of 0.6.0 ignores the hint. |

The store asks for the expected records and the next six, all at once. So one case escapes that a listing would catch: the disks are behind, and the ledger has also lost the very next five or six records, but not a later one.
A ledger that has lost all its later records has always escaped in the same way. `restore` and `verify` expect nothing, and list every record.

## What it gains

These are the medians of five to nine sign-ups, in ms, each over a second after the last. One shard had 1.2 million empty stand-ins beside its real records, in memory. In MinIO those were empty folders, after 2,100 real records.

| | `5eabd75b`: young; aged | Now: young; aged |
|---|---|---|
| A follower's folder | 35; 5,532 | 36; 31 |
| MinIO | 43; 237 | 41; 35 |

The first column ran at a load of 70, and the second was a test build on quiet cores. So compare only within a cell.

## Why nothing is trimmed

A ledger's bytes are mostly facts, which the shards keep for good too. After 12 sign-ups, 60 links and 60 removals, the records had 870 kB, and a fresh copy of the same state had 753 kB. So a fold would free an eighth. It would leave 6 objects of 135, which matters only to `verify`, `copy-backup` and the scrub.

| Option | Verdict |
|---|---|
| Delete the records that the latest backup has. | An earlier copy could then be restored only without the ledger. That makes a backup worse. |
| Name a new ledger now and then. | A restore during the move begins a quarantine, and a backup in the bucket begins anew. An operator can choose that with `cluster ledger`. |
| Join old records into larger objects, and delete the small ones. | It loses nothing, and is the one to build if the count of objects hurts. But these would be the first deletions of a ledger's records. Every reader, a restore's token and the copy of a growing folder would have to cope with a record that moves. |

So the ledger still grows as the accounts do, but nothing that a request waits for grows with it.
