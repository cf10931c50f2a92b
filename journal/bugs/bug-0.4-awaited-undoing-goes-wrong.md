# The undoing that waits for a removal had three faults

**Found by** a model that checked fixes. All came with [the undoing of a thief's settings](bug-0.4-thiefs-mute.md) after a pending removal. The last is partly open.

| How it showed | Cause | Fix |
|---|---|---|
| The `sync` that undid a block exited 0 without the messages that it freed. | The undoing came after the reading. | It reads again, which costs one more sync. With `--after` it exits 4, since a second pass would repeat lines. |
| Each undoing ran twice. | It changed the row that it then expected unchanged. | The comparison leaves that field out. |
| Another device declined the removal. When the spared device later retired, its owner's settings were undone. | Any way of being out counts as the removal that was asked for, unless the decline was noticed first. | `proposal list` notices it too, as `sync`, `watch` and votes do. |

**Tests.** `the_sync_that_undoes_a_thiefs_block_prints_what_it_hid_and_undoes_it_once` and `a_list_that_shows_a_removal_to_be_declined_calls_its_undoing_off`.

**Left open.** The last fault stays if the asking device runs none of those between the decline and the retirement, as `known_issue_a_removal_that_was_declined_unseen_undoes_nothing` shows. A fix needs the library to say who removed another device, and has not been tried. We kept the waiting, since without it a thief's block outlasts every pending removal.

In 0.6.0, [one report of the theft](../decisions/undoing-a-theft.md) replaces this way of undoing.
