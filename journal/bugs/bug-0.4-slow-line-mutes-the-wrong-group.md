# On a slow line, `mute` chose the wrong group

**Found by** a model that checked fixes. It was never released.

**How it showed.** With round trips of 1 s, `mute team` muted the group that had once had that title, and `block` failed.

**Cause.** To [end settings within their timeout](bug-0.4-blocks-deadlines-and-keys.md), we had given their sync half of it, and all later calls one deadline. The sync was cut short, so the title was read from old state. A block needs about 15 s on that line, which no shared deadline of 10 s allows.

**Fix.** We undid that change, since the bug that it mended is the milder one. A right deadline would have to count time without progress.

**Test.** `a_setting_does_not_cut_a_slow_sync_short`.

That left two faults. A setting took 2.5 times its timeout in an outage, and after a failed sync it went by the titles that the device held.

## The second fix

The sync keeps its whole timeout. During the second half, the command also asks the shard of the settings, and that of the group if a title was given. If the sync fails, the setting is made only if both have answered, and it waits for no further sync. No step that gets answers is cut short.

At first we confirmed the title as a send does. On real processes that passed with the group's shard down, since one replica can answer it. A send then fails anyway, but a setting does not, so it now also reads the group to its end.

**Tests.** `a_setting_whose_sync_fails_goes_only_by_a_title_that_its_groups_shard_confirms` and `a_setting_keeps_its_timeout_in_an_outage`. With `--timeout 6`, `mute` and `block` ended after 6.0 to 6.3 s, with all nodes down and with two of five. With round trips of 1 s, `mute` chose the right group and `block` succeeded.

**Cost.** A setting by title is refused while that group's shard is down. So is one by the title of a stranger's request or of a group that was left, while any of the account's shards is down. The id works in both cases.

**What is left.** A step that follows a failed sync has a whole timeout, for the sake of slow lines. If only that step lacks its shard, the command takes twice its timeout. We saw that for `block`, by reading when the shard of the chat with that person is down. `known_issue_a_setting_outlasts_its_timeout_if_only_a_later_step_lacks_its_shard` shows it.
