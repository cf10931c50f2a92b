# On a slow line, `mute` chose the wrong group

**Found by** a model that checked fixes. It was never released.

**How it showed.** With round trips of 1 s, `mute team` muted the group that had once had that title, and `block` failed.

**Cause.** To [end settings within their timeout](bug-0.4-blocks-deadlines-and-keys.md), we had given their sync half of it, and all later calls one deadline. The sync was cut short, so the title was read from old state. A block needs about 15 s on that line, which no shared deadline of 10 s allows.

**Fix.** We undid that change, since the bug that it mended is the milder one. A right deadline would have to count time without progress.

**Test.** `a_setting_does_not_cut_a_slow_sync_short`.

**Cost.** In an outage, a setting can again take 2.5 times its timeout. If a sync fails although it has had its whole timeout, a setting still warns and goes by the titles that the device holds.
