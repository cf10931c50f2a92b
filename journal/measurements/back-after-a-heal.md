# How long a device takes to come back

## The problem
Two chaos runs on three nodes saw devices agree 43 and 48 s after a heal; the promise is 30. A device dialled one address,
paused for up to 8 s, and dialled the next. So its delay was the pause times the number of dead addresses that it knew, and
every node that retires while a device sleeps adds one. The runs themselves can't be replayed, but a session against scripted
addresses shows delays of that size with six addresses.

Worst of 200 devices, with outages of 0 to 2 minutes, 50 ms round trips and one live address (`session/tests.rs`):

| Addresses | The others | Before | After |
|---|---|---|---|
| 3 | Refuse; swallow packets | 19.3 s; 24.6 s | 7.1 s; 6.6 s |
| 6 | The same | 34.6 s; 42.7 s | 7.1 s; 7.2 s |
| 48 | The same | 256 s; 302 s | 7.0 s; 7.0 s |
| 48 | Are someone else's TLS servers | 259 s | 12.2 s |

In the simulator, until a message is shown on 20 devices that know three retired nodes: 21.0 s before, 5.5 s after. With
45 it is 6.2 s.

Listing the timers turned up a second cause that no run had shown. The wait before a silent link is doubted doubled with each
switch, for the sake of long frames on slow links. After six switches, a dead link with a call open was kept for 64 s.

## Options
| | |
|---|---|
| A lower cap on the pause | The delay still grows with the list, and a crowded cluster gets more handshakes. |
| A back-off for each address | Bounded, but with 36 independent timers every device dials within a fraction of a second of the heal. |
| Dial every address at once | Bounded, but a cluster that is slow from too many handshakes gets 36 from each device. |
| Sweeps, which tell an unanswered dial from a slow one | Chosen. The others were not built. |

A sweep dials every address once: the next follows at once on a refusal, and otherwise after 300, 300, 150, 75 ... 10 ms. The
pause comes between sweeps. What keeps this from being a stampede is that the driver reports when TCP connects. From then on a
dial may be costing a node work, so the old rules apply to it: three at most, far apart, and one that fails after a second or
more ends the sweep. Against 36 nodes that all drop handshakes after 2 s, a device dials 14 times a minute (15 before), or 25
with a command waiting (25 before).

The price is packets to dead addresses: 11 attempts a minute to each, where before a device made about that many in all. No design
with this bound avoids it, since any one address may be the live one. It also means that the first node to return hears
from every device within 7 s, and relies on its queue for handshakes.

The driver also reports bytes that arrive inside a long frame, so a download needs no patience. Patience is now at most 4,
except for an upload, which the device can't watch: that gets one for each 8 KiB.

## The budget
Timers that were set before the heal run side by side, so the longest counts. They add only where one step has to wait for
another. There are two such steps: the cluster serves again, and then the device notices.

| Step 1: from the heal until shards have leaders | At most |
|---|---|
| A peer link that stayed open waits for TCP's next retransmission; it is closed after 15 s of silence | 6.4 s |
| Or it was closed, and a dial waits for its next SYN (4 s) or the next dial (0.1 s; 2 s the other way) | 4 s |
| Then an election, at its longest back-off | 3.2 s |
| **Sum** | **9.6 s** |

The TCP figures assume Linux's timers on a local network. The failure detector's longer limits (4 s) and the wait before leadership
returns (1 s) don't delay a node that is heard again. Rebuilding a wiped replica is not on this path while a majority is whole.

| Step 2: from then until the device has asked again | At most |
|---|---|
| Disconnected: the rest of a sweep, a pause, a sweep (48 addresses) | 1.3 + 7 + 1.3 = 9.6 s |
| The same after a handshake or sign-in that was already doomed (6 s; a gateway gives up after 5) | 14.3 s |
| Connected: pause after a failed sign-in, round of facts, or contact's journal | 3.2 s |
| Connected: "what moved", a fence, a page, a send | 2 s |
| Connected: a held message asks again for what it lacks | 8 s |
| Connected: a request for a lost key is repeated | 15 s |
| Connected: pause after being refused for load | 4 s |
| **Longest** | **15 s** |

That makes 24.6 s if everything is at its worst, and about 7 s when nodes restart, plus a few round trips and the transfer itself. A new
link restarts the waits for sign-in, "what moved", sends and held messages. Three more paths start at the heal itself:

| | At most |
|---|---|
| An idle link that died silently: ping, doubt, sweep | 15 + 1 + 1.3 = 17.3 s; 22 s if its node is the only one |
| The same with a call open | 9.3 s; 17.3 s for a 64 KiB message |
| The device's node is still cut off, and moving has not helped lately (the rest was 64 s) | 16 s, then a dial |

The longest times to agree in 1,000 simulator seeds each were 14.0 s with node faults and 21.8 s with device faults. The one run of over 21 s that
was traced had a single node and a link that died silently.

## Outside the bound
- Dozens of addresses that accept TCP and then say nothing. They look like a crowded cluster, and are tried three at a time.
- An upload of over 100 KiB whose link dies silently, on a device that has just lost five links that way: up to 64 s. [Bug 74](../bugs/bug-74-dead-stand-ins-and-bad-frames.md) has since fixed this.
- A cluster that stays overloaded after the heal.
