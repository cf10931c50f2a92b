# Chaos on real processes

The simulator covers far more schedules, but none of the sockets, threads, files or signals. The chaos
runs exist for those. `docs/chaos.md` says how to run them.

## Choices

- **One fault at a time, then wait until the cluster is whole.** Overlapping faults at random would soon
  destroy two replicas of three, which no promise covers, and a failure would then prove nothing. The
  overlaps that matter are written out: a roll-back beside a laggard, and a fault during a move.
- **A shuffled deck, not independent draws,** so that every fault comes up once in each pass.
- **Agreement is timed after every heal, unprompted.** Telling devices to sync would hide a lost push.
- **A full disk is a real one:** a tmpfs with a ballast file that is topped up. Raising the node's reserve
  would have been portable, but would test only the check and never a failed write.
- **Flipped bits mark a node until it is wiped.** They can lie unread, and wiping another node meanwhile
  would be a second bad disk.

## What the first runs found

The guess was that bad disks would fail first. They didn't: no saved message was lost or shown twice.
Both findings were in devices.

| Finding | Seen | Cause | After the fix |
|---|---|---|---|
| A sender's messages were shown out of order across conversations | 2 times in 357,000 shows with faults of up to 3 s; 24 in 876,000 with longer ones | A save that the device learned of by reading, after a lost answer, was left out of later hints | 0 in 767,000 shows |
| A frozen or cut-off node stalled some devices for the whole fault | Up to 8.2 s | Their standby connections were still backing off from the outage before | 0.9 s at worst, on three nodes after other outages |

The first showed on devices that caught up on several conversations at once. Live delivery hid it.

## A blind spot

Devices retry a send for 10 s, and the default faults last 6 s at most, so the first passing runs had
almost no refused or unconfirmed sends. Holding faults for 13 to 20 s gave 2,376 refusals, and silencing
every node for two minutes gave 12,180. Neither run had a violation, and devices agreed within 3.0 s and
7.9 s of the heals. A long run should include such holds.

## Can it fail?

With the check for an old disk taken out of the replicas, one `roll-back-cut-off` made devices warn that
the cluster had lost data, and they had not agreed when the run gave up on them after 60 s.
