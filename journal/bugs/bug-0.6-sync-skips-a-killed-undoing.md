# `sync` left a killed undoing alone

**Found by** a model that tested undoings.

**How it showed.** After Ctrl-C on `device remove --undo-hours`, the device was out, `sync` exited 0, and the accomplice read on for three timeouts.

**Cause.** An order counted as its command's for that long, so that `watch` would not run it a second time. Nothing tells a killed command from one that runs.

**Fix.** Once the device is out, any run takes the order up, since two undoings at once are safe. `watch` and the page first give the command 3 s. `sync` also says so if it can't undo because the removal is unconfirmed.

**Cost.** Beside a slow command, `watch` can list the same acts again.

**Test.** `a_sync_or_a_watch_finishes_an_undoing_whose_command_was_just_killed`
