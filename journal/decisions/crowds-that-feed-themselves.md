# Crowds that feed themselves

A crowd got stuck in three places. [The run at full size](../measurements/where-the-time-goes.md) showed the first and the last.

## At the fronts

A device learns that a dial has reached anything only once its tunnel is open. So a dial that waited for a busy front passed for one that nothing had answered, and which costs no one anything.
The device raced it with one to every node, down to 10 ms apart, and each cost a front a handshake. The front made those in order, and so served each just as it was given up. Devices without a standby also pinged each second.

| Change | Why |
|---|---|
| Every dial through a front counts as costly. Two may be open, and then one, with pauses. | All those addresses lead to the same fronts. The second is for a frozen one. |
| A front serves its newest caller first, and drops those who have hung up. | It can say nothing to a browser before the handshake. The newest caller has time left to finish. |
| Pings without a standby get ever rarer, and begin at 4 s behind a front. | Their cost grew with the very crowd that could get no standbys. |

We tried 12,000 devices on three fronts that shared one core. Before, they were still not connected 160 s into their setup. With those changes together, a storm of all was over in 59 s, with no violation.
That run was void for lag, and its first 10 s served almost no one. We blamed a line that put callers out after 4 s or past an eighth of its room, since they came straight back.
So the line now holds half of the room for as long as callers stay, and a dial that timed out is followed by a pause. **We have not run that again.**

Two dials were too few for a frozen front. With one of two frozen behind a balancer that picks at random, 6 of 60 runs of `send` failed after 10 s, and 9 more took 8 s. With 0.5.0's program none failed.
So while a command waits, the second dial is now replaced each second, until the first times out. Then none of 60 failed, and the slowest took 4.3 s. That adds up to five dials for such a device, and has not been tried with a crowd.

## At the nodes' handshakes

Of 17,500 devices that returned to three one-core nodes, half waited for over 12 s and the last for 28. In the first 5 s the nodes refused 34,000 dials and served 4,300 devices. **They then stood idle for 5 s.**

[The times that they gave](storms-wait-in-line.md) were too late, for two reasons. The pace was measured while the thread was busy refusing. And most devices had raced a second node, and so had booked two times.
A refusal also costs about a third of a handshake, where waiting costs nearly nothing.

| Option | In the pure model, 6,000 devices that need 13.5 s |
|---|---|
| Keep those within 20 s of their turn, and call three back for each turn | 18.3 s. A slow start made 5 s look like 20. |
| **Keep all for whom there is a place, for up to 24 s, and call two back for each turn** | Under 13.6 s |

The first option also refused 3,100 dials a second on real processes. **The second has not been timed on them.**

## In the line for catching up

That line's places follow how promptly turns end. Most of a turn is a wait for a round, so slow rounds shrank it to a few returns a second, and a million devices stood in it.
A return that the inbox can answer has already had its round, with its sign-in, and costs less than that did. It now passes the line. The guess that it needs no shard can be wrong, so no more pass while 64 such turns are open.

A `Resync` voided a question that waited in line, and the next went to the back. We could have spared the first question, but the device may have seen entries since it asked. So the second takes the front, which needs no new argument and works for devices of 0.5.0.
