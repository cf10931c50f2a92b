# A thief's mute outlasted its removal

A model that checked the known bugs showed it on real processes.

## How it showed
A stolen device muted a chat. After its removal was confirmed, that chat still woke no one.

## The cause
A mute is a setting, and settings count whoever made them.

## What we tried
We built a rule by which every device unmuted what a removed one had muted in its last three days. It broke the promise that settings outlast their device, and two tests failed. They take the same steps as the thief's story, with an honest laptop.
Nothing but the owner's memory tells the two apart, so we took the rule out.

## What we did
`device remove` now warns of the mutes in force that the removed device set. `a_removal_names_the_devices_mutes_and_no_others` shows it.

No default can end it. `a_mute_outlasts_the_removal_of_the_device_that_made_it` guards the fix of another bug, and has the thief's very steps. So the removal now takes the one fact that only the owner has: `--undo-hours`, or a field in the page's dialog.
It folds the account's settings without what the device wrote in that time, and saves each difference as a new setting. Devices of 0.4.0 therefore follow it, a later change by the owner stands, and a repeat does only what is left. It works on a device that is out already.

`a_removal_undoes_the_thiefs_settings_and_no_others` shows it. Read marks and accepted groups only ever grow, so no setting can take them back.

**Cost.** A removal reads the account's stored settings once more, if it has ever muted a chat.

In 0.6.0, [one report of the theft](../decisions/undoing-a-theft.md) replaces this way of undoing.
