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

The time for a real device to open that account depends on what else the disk is doing. In those three runs it was taken
once, just after the nodes had written over 30 GB to the same disk: 117, 150 and 149 ms, against a goal of 100. With the
same account and the other 1,900 left out, 40 openings in a row took 33 to 52 ms (median 42), the first of them 52. Cold
pages are the likely difference; that was not confirmed.

The scenario now opens the device five times. In a fourth full run the first opening took 116 ms and the median 51.
