# Renewing a long visit's cursor

## The problem

A cursor moved only when its device asked. After a visit that outlasted the inbox's reach, any move asked all of the account's shards. So did every device that went back to a node which had restarted.

## The options

| Option | Verdict |
|---|---|
| Pushes move the cursor. | Not built. The device would have to vouch for each push across forks, and a lost last push would be lost for good. |
| The node keeps each device's cursor, and answers unasked. | Not built. That is about 2 KB for each idle device. |
| The device asks again by its own clock. | Not built. It can't know the inboxes' reach, or that its node has a line. |
| **The node tells the device to ask again.** | Chosen. It is the ordinary question, so no argument for safety changes, and a device of 0.5.0 passes the notice over. |

A busy account can pass the walk's bound of 1,024 entries within those 20 minutes. Renewing by a count of pushes would walk each push a second time, to spare a rare move, so such an account asks the shards.

## The figures

These are shards asked in the simulator, by one device with conversations in all of eight shards, whose inbox reaches back about half of its visit.

| | When its node dies | When it goes back there |
|---|---|---|
| With no renewal | 9 | Over 4 |
| With renewals | 2, which had no leader just then | 0 |

Two million devices renew at most 1,700 times a second. At the 75 µs of [a walk and its answer](../measurements/a-return-profiled.md), with as much again for the call, that is a quarter of a core.
**We did not compare the two on real processes, or on data that does not fit in memory.** [The inbox's own trial](homes-and-inboxes.md#the-figures) is the nearest: there, asking the shards doubled what returns added.
