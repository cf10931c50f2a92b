# Reducing a journal, and what a checkpoint is

**Problem.** Validity (J2) asks for the reduction of each fact's own past, and a late removal can
void a grant made any time before (J4). Written as the rules read, that is cubic; the reference
reducer in the tests is just that. An account with 100,000 facts has to open in 100 ms, and a late
fact behind a checkpoint has to give the same state as no checkpoint.

**Options, on paper.**

- *Snapshots of the state every so many facts, reopened from an earlier one for a late fact.* The
  design's own sketch. But readers also ask about old epochs (who was a member, what was the root)
  for every message, so a per-fact index is needed anyway, and there would be two code paths that
  must agree.
- *Vector clocks over chains, for ancestry in constant time.* I had half designed this when I saw that
  a thief who forks from the first fact again and again adds a chain each time, so memory grows with
  the square of its facts.
- *A record per fact that holds the reduction of its own past.* Chosen. A fact that descends from all
  of a set voids nothing in it, so on a straight line each record follows from its parent's. Where
  branches meet, only the facts after their last common cut are replayed, and rotations are skipped.
  The checkpoint is those records, in segments that never change. There is no reopening, so J7 holds by
  construction; the property test is there for the serialisation.

**Measured** with the `journal_speed` example, on one core of a busy 32-core EPYC VM. Three facts in
four change holders or policy, and every fourth fact merges two branches. The late removal is
concurrent with all but two facts, and voids every add.

| Facts | Signatures | Reduction | Open | Checkpoint | Late removal |
|---|---|---|---|---|---|
| 7 | 0.7 ms | 0.06 ms | 5 µs | 1.0 kB | 0.07 ms |
| 999 | 63 ms | 3.9 ms | 0.56 ms | 112 kB | 0.2 ms |
| 9,999 | 626 ms | 50 ms | 6.5 ms | 1.1 MB | 2.1 ms |
| 99,999 | 6,318 ms | 613 ms | 72 ms | 11.8 MB | 28 ms |

The first version opened the largest in 88 ms. I guessed that decoding ids byte by byte was the cost;
the profile gave that 3% and the allocator about 40%. Keeping each record's short lists inline
brought it to 75 ms in the same benchmark.

**Weak spots.** Opening is linear in the facts, not constant. Two branches of policy changes that
keep crossing without ever meeting in one head make each new fact replay all of them, so such a
ladder is quadratic; it needs a member that can sign policy changes, and any add ends it. After an
epoch that no one can open, an author walks back to it for every new fact.

## At full size, on real nodes
`lanternpost-lab scenario compaction` passed three times, the last at `c073ac5`: 2,000,000 facts, 65,748 of them late,
with every device and replica matching a reduction from scratch. Reducing the largest account from scratch, signatures
included, took 1.13, 2.33 and 4.80 s for 25,000, 50,000 and 100,000 facts.

## Opening it cold
A real device's first opening of that account took 116 to 150 ms in four full runs, and later ones 51. The guess was cold
pages, since the nodes had just pushed 30 GB through the page cache. The scenario now also drops the device's files from
the cache before five more openings, and that took 368 ms: the first openings had been only partly cold.

The cause was layout. A segment is written when it fills, so the 1,562 segments lie evenly spread through a 690 MB file of
facts, and each costs its own small reads. Then every record decoded and allocated its own copy of a view that nearly all
share, and went into a map that held its 32-byte id a second time.

| Option | Verdict |
|---|---|
| Read segments only when asked for | Every question about an epoch would need the storage and could fail, and "is this fact new?" needs all the ids anyway. Not built. |
| Larger segments | The partial one is rewritten with every fact. Not built. |
| **Write runs of 512 and 4,096 records again, packed** | Chosen. 24 large reads and at most 14 small ones. A record names the parent whose view it shares, depth is recomputed, and the index holds positions only. |

Volumes are extra rows, so the format is the same: a journal written before them opens from its segments, at the old speed
for that part. Larger volumes would save little, and each is one value that a shard must write within one command.

| `scenario compaction`, largest account, ms | Before | After |
|---|---|---|
| First opening | 98 | 31 |
| Median of five, warm | 61 | 27 |
| Median of five, cold | 368 | 50 |
| Slowest of five, cold | 385 | 103 |

One run each, with few or no other accounts, on 32 cores at a load of 80 to 120. Opened again by itself at a load of 55 to
80, the same home took 14 to 69 ms warm (median 19) and 31 to 72 ms cold (median 44), over 24 openings of each. The largest share of what is left is the
kernel clearing fresh pages for the records. Opening is still linear.

## Why the full run needs 30 GB
It is the data. A rotation carries a 1,216-byte X-Wing public key and a 1,168-byte seal for each of two holders, so 3.55 KB
of every fact is key material that can't be compressed. A run of 120,000 facts left 1,635 MiB on three nodes, which is
4.8 KB for each fact and replica, the log included. Two million come to 29 GB.

Each node wrote 1.97 GB to keep those 0.57 GB: once to the log, once in a flush, and the rest in the tree's compaction,
where facts have random keys. The ratio will be higher at full size, and was not measured there. Facts could go to the
append-only segments that messages use, but that changes the stored format to speed up something that a real account does a
few times a year, so it was left.
