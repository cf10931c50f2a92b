# After a restore, an unsent file counted as lost

**Found by** a model that tested files from end to end.

**How it showed.** The cluster died while a follower copied an upload. After the restore `status` exited 4, and a backup
failed with one node down.

**Cause.** An unsent upload ends with its era, but the file log still called it whole.

**Fix.** A page of the log leaves such uploads out, so neither homes nor backups look for them. That changes no stored
row, and needs no new version. An event of expiry would have deleted objects that another history may have sent.

**Test.** `an_upload_that_a_restore_has_ended_is_not_lost` in the simulator.

**Cost.** A page with files of an earlier era reads the shard's oldest unsent uploads, up to 1,024. Any beyond those are
still listed.
