# A copy that failed spoiled the backup in its target

**Found by** a model that tested buckets, with `interrupted_copy_ruins_the_backup_in_a_bucket` and `copy_of_a_damaged_bucket_ruins_the_sound_copy`. A copy that was cut short, or whose source had a flipped bit, left a bucket from which nothing could be restored.

**Cause.** Both ways of copying saved the cut before its objects had been checked, and one saved it before old history was there. A restore reads only the newest cut.

**Fix.** Both end in `Cut::publish`, which writes only checked bytes, reads all of them back, replaces what the target has damaged, and saves the cut last. A cut that is not whole goes only where there is no other. The cost is the same as before, since the reading back replaces the later `verify`.

**Test.** `bucket_copies` in the simulator damages, and then drops, each object in turn. It was written with the fix, and the scripts showed the failure. The path from a follower's folder has only its script.
