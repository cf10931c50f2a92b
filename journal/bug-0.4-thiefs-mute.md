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

The mute itself stays. A removal that ends by `proposal sign`, by time or by the shares gives no such warning, and neither does one that can't read the settings within seconds.

**Cost.** A removal reads the account's stored settings once more, if it has ever muted a chat.
