# The hours to undo slid while a removal was pending

A model that checked our fixes showed it on real processes.

## How it showed
`--undo-hours 2`, repeated three hours later as its warning asked, said `confirmed` and undid nothing. Removing two stolen devices in turn brought the first one's name back.

## The cause
The hours counted from each command, and nothing remembered an earlier theft.

## The fix
The home keeps when each theft was first reported. A repeat may correct the hours, which count from then. A device that is still a member six days later begins afresh. Other homes don't know that time.

## The test
`the_hours_of_a_repeated_removal_count_from_the_first` checks the rule.

## The cost
The home has one more row.
