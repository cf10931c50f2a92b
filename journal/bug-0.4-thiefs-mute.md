# A thief's mute outlasted its removal

A model that checked the known bugs showed it on real processes.

## How it showed
A stolen device muted a chat. After its removal was confirmed, that chat still woke no one.

## The cause
A mute is a setting, and settings count whoever made them.

## The fix
Any device that learns of a removal unmutes what the removed device had muted in its last three days. Ending all its mutes would have cost years of them at each change of phones, and a warning would have left the chat silent.
The unmuting has the version just above the mute's, so every device writes the same one, and none undoes a later mute.

`a_removal_ends_the_devices_recent_mutes_and_no_others` shows it.

**Cost.** An honest device's last mutes end too. Older mutes stay, and so do those of a device that removes itself under a false date. A recovery ends none: our first draft did, and broke the promise that it brings every setting back.
