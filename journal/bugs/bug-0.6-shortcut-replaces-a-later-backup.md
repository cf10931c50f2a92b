# The manual's shortcut replaced a later backup in silence

A model that tested the fixes to backups found it, with `skipping_the_reading_destroys_the_later_backup`.

**Cause.** The manual said that after `verify`, `--give-up-messages` only skips the reading of old history. But that option is also the operator's word that the bucket's later backup may go, and it skipped the comparison.

**Fix.** The advice is gone, since the option does what its name says. The comparison is always made, and with the option `restore` says that later messages will go, while the operator can still restore from the bucket. A second option for this one case would be stricter, and was not tried. The cost is that no harmless way skips the reading.

**Test.** `a_folder_is_outrun_only_by_a_bucket_that_has_more_commands`. It was not run on the old code.
