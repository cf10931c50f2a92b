# Comparing replicas

A replica can go wrong with sound checksums, by bad memory or by a command that is not deterministic. Nothing would have noticed. Only the chosen options were built.

## At which moment

| Option | Verdict |
|---|---|
| A running digest of all keys | Each write would need the old value, and so a read. |
| A digest of each command's writes | It costs every send, and misses what changes at rest. |
| An entry in the log that says "compare" | Backups and restores would have to pass it, and an idle shard would write. |
| **The leader names its last entry, in a frame of its own.** | Chosen. No voter can have applied past it, since later entries follow on the same link. One that has all the same takes no part, and the comparison is repeated. |

## What is read

Every key, and the last record of each log, which depends on those before it. That is what a copy compares too. All records would keep a state pinned for as long as the scrub takes, and the scrub checks their checksums already.

## Who decides

Each replica hears all digests, and gives itself up if most machines agree on another. So an odd leader needs no rule of its own, and no node can order another's data away alone. With no majority nothing is given up, since any of them may be the right one.

## What it costs

Once a day for each shard, a lane copies its unflushed keys, as for a backup, and the bulk thread reads the keys at 10 MB/s at most. We did not time it. A leader that is busy begins none.
