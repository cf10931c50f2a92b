# Connections that give way

A model's stress test found several stalls with one shape: something of little worth held a scarce place, and nothing made it leave.
Figures come from the session's tests in virtual time, with a round trip of 50 ms, unless they say otherwise.

## Standbys held every seat
After one of three nodes died, 12 devices and their standbys held all 24 seats, and a thirteenth could not send.
A connection that calls `Standby` now offers its seat, and a full node gives that to a newcomer. Any other call but a ping ends the offer.

That alone would make a loop. The evicted standby dials again, looks like a newcomer, and evicts another, at a handshake each time.
So a standby says what it is in its first TLS message, and a full node refuses it before any costly step. An observer could already tell a standby by its traffic.

A test written for the zones found that a refused standby was dialled again every 1.5 s for ever, or 387 times in ten minutes. That wait now grows to between 8 and 16 s.

## Vanished devices kept their seats for 16 minutes
The first idea was to close a connection whose device had said nothing for a while. It is wrong: a device that gets steady pushes never pings.
The kernel sees acknowledgements, so it now decides. It probes after 90 s, and gives up at 120 s. On Linux the same limit covers a push that is never acknowledged.
The cost is a probe every 90 s, where it was 300 s, to a phone whose program is suspended with its connection open.

## Eight addresses could hold every handshake
We weighed three designs, and built the last.

| Design | Verdict |
|---|---|
| Drop the busiest address's oldest handshake | In an honest storm, that throws away the one on which most work has been spent. |
| Let an address hold no more than is still free | Each further address halves what is left, so about 18 take it all. |
| Keep half of the places for each address's first four handshakes | It takes 1,024 addresses to fill them, and nothing is dropped. |

The lines of waiting connections had the second design's flaw with descriptors, so their bound now covers all lines together.
At first that made a node with 256 open files refuse a device that used to wait, which an existing test caught.
Finished connections [give way too](../bugs/bug-00-limits-for-accounts-and-input.md#finished-connections).

## Both links in one zone
A node that a device has left can't take back its report of a zone. So the device judged its standby misplaced by fresh reports, chose the next by stale ones, and kept that for a minute.
The present links now overrule old reports, and the time between replacements grows from 4 s to a minute.
Our first test had zones of two nodes and passed without the fix, since the replacement had nowhere else to go.

## Patience with dead links
Each move off a silent link doubled the wait before the next, in case the network was slow. A phone that kept changing its address waited 2.15, 4.15 and then 8.15 s.
The new link shows which it was. If it answers all that the old one left open, with no second of silence, the patience ends. Every wait is then under 2.5 s.
A quick sign-in alone would not do as proof, since a slow upload follows it.

By the code, a device whose links take up all of a cluster's live nodes still waits 8 s, because it dials no node twice.

## Dozens of silent addresses
[An earlier attempt](../bugs/bug-74-dead-stand-ins-and-bad-frames.md) opened more handshakes for everyone, and so hurt a crowded cluster.
But a crowded node hangs up after 2 s, and a silent address never does. Once three addresses have each been silent for 6 s, a device *skims*:
two handshakes wait in full, and the third gives way to the next address. The first sign of a crowd ends that.

| | Before | 24 handshakes at once | Skimming |
|---|---|---|---|
| Worst time to find one live node among 48 silent addresses | 301 s | 33 s | 21 s |
| Dials a minute to 36 crowded nodes | 14 | 132 | 14 |

The cost falls on a cluster whose nodes are all frozen, or too starved even to hang up. Each of them gets three dials a minute from each device.
No design avoids that, since finding one node in 30 s means trying each that often. A storm of real devices was not run with this.
