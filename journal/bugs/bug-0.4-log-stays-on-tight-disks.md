# Nearly full nodes kept their log after a peer had caught up

**Found by** a model that ran the fault cases again.

**How it showed.** In one of four runs under heavy load, two nearly full nodes still kept 107 MiB of log 70 s after the third had returned and caught up. Sends were refused for a full disk.
Sixteen more runs on disks of 200 MiB passed. The same symptom came back on disks of 150 and 165 MiB, with `flush_after_bytes` at 40 MiB.

**Cause.** Purged files of the log become spares, up to 40 MiB of them, which only the log could use. On the disk of 150 MiB, a flush waited for good for room that three spares held.
The first failure left no list of files, so we can't prove that it had this cause. Our first guess was log that had been kept for the third node.

**Fix.** With under 128 MiB free, a node keeps one spare and deletes the others. Both smaller disks then passed, in one run each.

**Test.** `all_spares_but_one_give_way_on_a_tight_disk`.

**Cost.** On such a disk, a fast log may have to begin a file without a spare, whose syncs are slower. This was not timed.

**What is left.** On the disk of 165 MiB, three files of flushed entries had stayed too. `raft-engine` copies forward no key of a slot that has 32 live entries in its older files,
until the tenth purge, and a node purges only once after each trim. `known_issue_a_purge_frees_trimmed_files` shows that rule, but we did not confirm that it was at work in this run.
Purging ten times was not tried, since it would copy the unflushed entries on a full disk.
