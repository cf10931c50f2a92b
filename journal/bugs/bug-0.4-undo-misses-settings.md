# What `--undo-hours` missed

**Found by** a model that checked [that option](bug-0.4-thiefs-mute.md), by the model that built it, and by a model that tested the browser.

| How it showed | Cause | Fix |
|---|---|---|
| A pending removal undid nothing by itself, and a repeat on another device counted the hours anew. | Only the command undid anything, and [only its home](bug-0.4-undo-window-slides.md) knows when the theft was reported. | That home notes that the undoing is owed. Its `sync`, `watch` or page does it once the removal is confirmed. |
| A device that removed itself with the option exited 4, and blamed the network. | Once it is out, it can save no setting. | The command is refused before it removes anything. |
| The page never said which mutes a removed device had left. | It dropped the warnings of its commands. | It shows those of a finished removal. |

An owed undoing must not strike when a device that was spared is retired later. So the home drops it, with a warning, if its own signature is on no waiting removal while the device is a member. It also does so if it has not looked for six days.

We weighed telling the account's other devices of the theft in a setting, and did not build that. A thief could write one against a device that was retired, and the owner's devices would then undo her own settings.

**Tests.** Those of `crates/cli/tests/binary/thefts.rs`, and two in `crates/ui/tests/devices.test.js`.

**Cost.** A `sync` reads one more row, and so does a `watch` or a page every 10 s. While an undoing is owed, each also asks for the waiting proposals, and in an outage a `sync` can take 3 s longer.

## Still open
- A thief's setting stays if a restore lost it and another device gives it back after the undoing. Undoing again unasked would also take the owner's settings, since such copies name no author. `known_issue_a_removal_undoes_a_thiefs_setting_that_another_device_gives_back_later` shows it.
- Read marks and accepted groups only grow, so no setting takes them back. `known_issue_a_removal_undoes_a_thiefs_read_mark` shows it.

In 0.6.0, [one report of the theft](../decisions/undoing-a-theft.md) replaces this way of undoing.
