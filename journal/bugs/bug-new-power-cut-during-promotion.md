# A power cut during a promotion needed an operator

The simulator found it.

## How it showed
All machines lost power while a shard of two voters promoted its third, or one of four its fifth. If the learner's log was the
longest, the shard waited for `cluster trust-disk`. And if a voter's disk had also been put back, that command then lost saved
commands which the learner still had.

## Cause
A leader sends entries before its own disk has them. The new voter and a voter that has since forgotten could have committed a
command, so the others backed no shorter log than the learner's. But it did not know that its promotion was committed, and never stood.

## The fix
A replica that has helped to commit a command now always knows that it votes.

- The leader takes no commands while a promotion to an odd number of voters is under way. Any later command therefore arrives
  with the news that the promotion is committed.
- A replica stores that news in the same write as the command.

So the log of a learner that doesn't know of its promotion was never needed, and is ignored. Promotions to an even number need no
pause: any three of four include two of the earlier three.

Letting the learner stand on an uncommitted promotion was ruled out on paper. Where only one of the two voters has that entry,
nothing shows whether the other never had it or forgot it.

## Tests
`a_power_cut_while_a_third_or_fifth_voter_is_promoted_needs_no_operator` cuts the power at 30 moments of each promotion.
`what_a_new_voter_helped_to_save_outlives_a_power_cut_and_an_old_leader` puts the leader's disk back too. Both failed before.

## Cost
At the end of a rebuild the shard answers "busy" for one round trip, and the device tries again. Ordinary moves don't pause.

## Attempts to break it
A model review ran the simulator's random faults, which reboot all nodes at random moments of rebuilds, for thousands of seeds. It also
read the pause against a promotion of an unfinished fifth replica, which has been added since, and which goes through the same pause.
