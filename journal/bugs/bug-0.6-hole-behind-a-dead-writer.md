# A bucket's hole goes unnoticed when its writer has died

**Found by** seed 9358 of the simulator's mode `bucket`, and no other of 1,600. We have not tried that story on 0.6.0, or on real processes.

**How it showed.** The bucket lost power four times, and lost objects that it had confirmed. Two of four nodes lost power in between. Afterwards one shard's backup lacked a pack in its middle, so it could not be restored. The nodes said that it kept up, and had not mended it two minutes later.

**Cause.** We have not traced it. The pack's writer had ended, and a later leader had gone on after it. Our guess is that this leader checked the chain before the bucket lost the pack, and that only a writer reads its own packs again.

**Fix.** None yet. The weekly scrub should find the hole.

**Test.** Only that seed, which replays on this commit alone.
