# Others kept seeing the thief's name

A model that checked our fixes showed it on real processes.

## How it showed
After `--undo-hours` the owner saw her own name and picture, and everyone else the thief's.

## The cause
The profile was sent only to the chats in which the undoing device had written last.

## The fix
The undoing changes the profile as `profile set` does.

## The test
`a_removal_undoes_the_thiefs_settings_and_no_others` now also checks what Bob sees.

## The cost
It sends one message to each chat that was told the thief's profile.
