# A restore kept a message and lost its file, unasked

**Found by** a model that read the manual for admitted bugs. A file waits only 8 s for a stopped follower, which copies it after the message once it is back.

**Cause.** The check excused every piece from after the time at which the follower had fallen behind. A copy to a bucket even noted such pieces as lost by the cluster.

**Fix.** They are counted. `verify` exits 4, `restore` needs `--give-up-files`, and a bucket keeps its earlier copy. The file is still saved without the follower, as a text is.

**Test.** `verify_dates_missing_files_from_before_a_followers_pause` goes on to a restore. That part was written with the fix.
