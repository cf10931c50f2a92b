# The front as an edge

## The problem

A front opened a socket to a node for each tunnel. A process here may have 20,000 files, so a node stopped at 17,391 connections, where the target has 83,000 devices with two each.
A frozen front held its devices for 14.7 s, since both of a device's connections could pass through it, and only an idle ping noticed. And an idle device took about 30 KiB at its nodes, and 42 more at its fronts.

## Many devices on one link

| Option | Verdict |
|---|---|
| `h2` | Chosen. It has windows for each stream, is already a dependency. |
| `yamux` | Not built. It would be a new dependency for the same job. |
| Frames of our own | Not built. `h2` meets the goal for memory, so owning the flow control would gain little. |
| QUIC | Not built. A lost packet would hold up only its own streams, but links run inside a data centre. |

We first meant to hand each stream's `h2` handles to whoever reads it. Reading the library's source showed three reasons not to:

- It keeps each unread frame as a slice of its read buffer, in a queue entry of its own. So a window bounds a stream's bytes but not its memory, if a device sends single bytes to a node that is not reading yet.
- Its guards against that, and against streams that are reset early, end the whole connection. One device could then throw out all the others.
- It flushes after each frame of a few hundred bytes, and every handle takes one lock, which all of a node's cores would share.

So only the link's task calls the library. It moves each stream's bytes to and from two plain buffers, reads at most 64 KiB in a turn, and writes once in a turn. That costs a copy each way.
Streams with little to say go first, and the others take turns of 16 KiB. A process's streams share one budget, past which those that have stalled are ended.

The link has TLS of its own, which is a third layer, but has one handshake for all devices. It hides callers' addresses, and its proof of the front's key can't be replayed as the preamble can.
ALPN also settles the upgrade: a node of 0.5.0 picks HTTP/1.1, and gets a socket for each tunnel as before.

At the node a stream is one more kind of socket. It lines up under its caller's address, takes a seat and moves between cores by the same code. Only the limit on files needed splitting from the limit on connections, since evicting a carried device frees no file.

## Noticing a frozen front

| Option | Cost at 2 million devices | Verdict |
|---|---|---|
| Each device pings twice a second | 4 million round trips a second, and a phone's radio never rests | No |
| The front sends each device a beat | Half of that | No |
| Nodes watch their links, and other fronts tell the standbys | 20 small writes a second for each link, or 96,000 with 200 fronts and 24 nodes | Chosen |

A standby names the front of its active link, so only the devices concerned are told. The same word gives it another front: a front that is named refuses before it troubles a node, and the device dials again.
After eight refusals it takes any, since a balancer may always pick the same.

Silence is counted in a link's own ticks, so an end that was itself paused accuses no one. A front needs the word of most nodes, or one bad cable would move all of another's devices.
Half a second leaves room for one retransmission. A notice closes nothing, and a device that hears from its node again forgets it.

A killed process's sockets are closed from the highest descriptor down, at about 80 a millisecond. So links have high ones, and standbys can hear before the device's own socket has closed.

Handshakes have threads of their own at the front too. Otherwise a storm would queue the links' beats behind thousands of signatures, and the nodes would call a busy front lost.

## Where an idle device's bytes go

A device has two connections. For each, a node had 10.6 KiB and a front about 20, and each socket takes 3.9 KB in the kernel.

| Part of one connection | Before | Now |
|---|---|---|
| `rustls`'s buffer for incoming records, at the front and at the node | 4 KiB each | None |
| Its other state, and two expanded keys | About 3 KiB each | Two keys of 32 bytes |
| The front's WebSocket and copying buffers, and their task | About 13 KiB | A small task, with buffers on its thread's stack |
| Sockets | Three | One |

`rustls` can't give its buffer up. Its unbuffered interface has no exporter, which a sign-in needs, and would still keep the second row. So once a connection holds no part of a record,
we take its keys, as kernel TLS does, and call `rustls`'s own encrypter for each record. What is ours is cutting the stream into records, and counting them.
The price is that a key can't be renewed, so the connection ends at AES-GCM's limit of 16 million records. Links between nodes, and to fronts, stay whole for that reason.
`rustls` takes back only keys of 256 bits, so a front no longer offers AES-128 in TLS 1.3.

We opened 7,000 tunnels one after another, each with both handshakes and a ping but no sign-in, and divided the growth in resident memory over the last 6,000.
These are single runs of development builds, with huge pages off.

| | Node, KiB a connection | Front | The node's open files |
|---|---|---|---|
| `26d698fd` | 8.6 | 19.7 | 7,045 |
| With links and bare keys | 2.6 | 1.5 | 43 |

With the kernel's share, two such connections come to 16 KiB. A sign-in adds to that, and we could not isolate how much.
With 9,000 signed-in devices against 900, the fronts grew by 7.7 KiB a device with expanded keys, and by 4.9 without. The nodes grew by 9.5 KiB in one such run and by 24 in a later one, in which standbys signed in too,
but both figures include caches that were still filling. `bench idle-tight`, which has the same flaw, fell from 28.3 to 17.7 KiB a connection. So only a large run can show whether the goal of 24 KiB for a device is met.

Our first figure for the fronts was 24 KiB a device. With huge pages off and fewer threads it was the 7.7 above, so a front now turns them off.

## Faults

One run of each, side by side on a machine at a load of about 100, with 2,000 devices, four fronts, three nodes and 100 sends a second. The generators lagged, so both are void, and show only the size of the change.
The later build also has standbys that take over. Neither had a violation.

| p99 and slowest delivery of the phase | `26d698fd` | The edge |
|---|---|---|
| A front is killed | 310 and 392 ms | 147 and 222 ms |
| One freezes for 17 s | 11.0 and 14.6 s | 0.44 and 4.0 s |
| All restart in turn | 5.0 and 5.6 s | 0.40 and 0.87 s |

A file of 30 MB took 1.5 times as long through a link as through a socket of its own, and about three times the front's CPU, in development builds. We have since removed one copy, and not timed it again.

## A phone that vanishes

A node wakes a phone when its connection closes, for all that was pushed since its last call. A balancer answers the kernel's probes, so that never happened.
Acknowledging each push would cost a call for each message. Instead the front sends a WebSocket ping 20 s after news that nothing has followed, or after 75 s of silence, and closes 10 s later.
An awake device pings its node sooner than that, so it is never asked. A balancer may hold a backlog for a slow line, so each 4 KiB that was sent adds a second.

## What is left

- No one tells a device that only its standby's front has frozen. It finds out at that link's next ping, within 66 s, and has no working standby meanwhile.
  We suspect that the slowest deliveries of a freeze are of devices that moved onto such a standby, or had none at that moment. Telling every device of each loss would close the first gap, at a write to each.
- A device that reaches fronts by several addresses in DNS, with no balancer, tries them in the resolver's order, and so gets the same front twice.
- No test has a browser act on a notice, and none has a node freeze behind real fronts.
- A node's threads for links wake its cores, and are woken by them. Running each link on a core would save that, which has not been measured.
