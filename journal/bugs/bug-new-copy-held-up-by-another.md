# A node that could take no copy held up the copies to others

## How it showed
A model review found two forms by reading, and the simulator reproduced both.

1. A new node's disk hung, and another node lost its disk. The second was not rebuilt while the first stayed in the map.
2. Of five replicas, one was full and one came back after a long time. The second got no copy, depending on the timing of heartbeats.

## Cause
A node sends four copies at once, and kept offering all four to the hung node, where each took 30 s to time out. And a leader remembered
only the last follower that had asked for trimmed entries, which could be the full one at every tick.

## The fix
A node whose disk hangs is offered no copy and is given no new replica. A leader remembers all followers that need a copy.

## Tests
`copies_to_a_hung_disk_do_not_hold_up_those_to_a_sound_one` and `a_follower_that_can_take_no_copy_does_not_hold_up_another`. Both failed before.

## Cost
A node that counts as hung because its reads keep failing gets no copies either, until its disk is mended.
