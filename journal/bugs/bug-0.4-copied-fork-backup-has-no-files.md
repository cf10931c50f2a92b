# `node join` took a copy of `before-fork-TIME` that had no files

**Found by** a model that tested the operator's tools.

**How it showed.** After `cp -a` of that folder, `restore` and each `join` exited 0, and a file was lost.

**Cause.** Its `files` is a link to the outer folder's, and the copy's link led nowhere.

**Fix.** `node join` refuses a broken link, and names `copy-backup`. A copy without `files` is still taken, as the manual promises for a sound bucket.

**Test.** `a_copy_with_a_broken_link_to_its_files_is_refused_until_the_link_is_deleted`.

**Cost.** None.
