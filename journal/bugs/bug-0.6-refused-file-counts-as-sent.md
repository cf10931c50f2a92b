# `restore` missed a file whose message was refused

**Found by** the outside script about files with a key, which could no longer be judged.

**How it showed.** A follower had no room for a file, so its message was refused. `restore` then refused the backup without `--give-up-files`.

**Cause.** The reading of a backup took every logged message of a whole file for saved.

**Fix.** It follows a file's hold, and counts no message while that is certain to stand.

**Cost.** None.

**Test.** The end of the store's test of `SentFiles`.

**What is left.** A message that is refused for another cause still counts, which errs on the side of refusing.
