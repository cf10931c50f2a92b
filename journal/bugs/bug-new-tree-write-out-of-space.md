# A write to the tree that ran out of space could destroy its manifest, and kept its half-written tables

The sweep of failing system calls found it.

## How it showed

The test of [bug 4](bug-04-passing-write-error.md) was given two more faults: every write to the tree's tables, or to its
manifest, fails with `ENOSPC` from some call on. In some runs the node's next start set all its data aside. In most, the
tables of the failed write stayed on the full disk until a restart, which was also a known form of bug 64.

## The cause

A node goes on after `ENOSPC`, and tries the write again. That is right only if the write has changed nothing.

`lsm-tree` writes manifest number N + 1, points the file `current` at it, and then syncs twice more. If one of those
syncs fails, it stays at N in memory. Its next write begins manifest N + 1 again, by emptying the very file that `current`
names. If that write fails too, the tree can't be opened or salvaged. Some file systems, such as btrfs and NFS, report a
full disk from a sync.

It deletes tables that no manifest names only when it is opened.

## The fix

After a write or a compaction has run out of space, the node waits for the other of the two to end, and reads `current`.
If that is not the manifest in memory, the tree takes no more writes and the node exits. Its next start finds a whole
manifest. Otherwise it deletes every table that no reader was ever given.

The first try deleted live tables, and the test caught it. A compaction can fail *after* its new version is in place, while
it removes old manifests, and its tables had then not been recorded as given out. They now are, before anything is deleted.

A start also syncs the tree's folder before `lsm-tree` deletes anything there, since the last run may have died between
switching `current` and syncing it. That form was found by reading, and has no test.

## Test

`no_failing_call_costs_any_data` in `crates/replica/tests/failing_calls`, with the kinds `TableWrite` and `ManifestWrite`.
Before the fix, 75 of its runs failed, two of them with data set aside.

## Cost

None in format or speed.

## A compaction beside the flush

A compaction that was already merging when a flush failed that sync went on, and began manifest N + 1 again. We first called this a moment, but it lasts as long as the compaction.
`a_disk_that_fills_during_a_flush_and_a_compaction_costs_no_data` holds a compaction at its first write, and was expected to fail until the last of these.

| Option | Outcome |
|---|---|
| Point `current` back at manifest N, in place, once both have ended | Built. That write fails too while the disk is full, and the test lost the data as before. |
| Let no flush run during a compaction | Not built. Every flush would wait for the longest compaction. |
| Have a start fall back to manifest N | Not built. It can't tell this from damage to a manifest whose flush was acknowledged, without a new mark on the full disk. |
| Have `lsm-tree` never use a number twice | That would end it, but needs a changed library. |
| **Take turns to switch the manifest** | Chosen. The library tells a compaction filter when a merge begins and ends, which we had overlooked. A compaction gives its turn back in between, and stops if a flush has gone astray meanwhile. |

## Attempts to break it

A model review ran three real nodes for two minutes, each on a tmpfs of its own and flushing every 100 ms. Their disks were suddenly filled to the last
few kilobytes 282 times, and ten times a node was killed while full. No data was set aside, and all 4,660 saved messages were read back.
A tmpfs never fails a sync, so that form rests on the sweep alone.
