# A thief's setting outlasted the undoing after a restore

A model that checked our fixes showed it on real processes.

## How it showed
`--undo-hours` said `confirmed` and left a block that a restore had lost and the owner's device had given back. It also left the privacy settings.

## The cause
The copy came in a message of the owner's device, and names no author. The privacy settings were missing from a list.

## The fix
Copies of settings from the theft's time are ignored, so the first messages decide. Where the device lacks the first message, the setting is undone with a warning. A setting that this device first learns of after the command takes a repeat.

## The test
`a_setting_that_was_given_back_stays_only_if_it_is_known_to_be_the_owners`.

## The cost
After a restore, an owner's own setting of those hours may be undone, with that warning.
