# Which thread does what in a node

The layout below gave way to [a hub and cores](a-hub-and-cores.md).

## The problem
A message crosses four links and waits for two disks, and a node holds up to 250,000 connections that
are nearly all idle. On the virtual machines used here, putting a thread to sleep and waking it costs
more than anything that the thread then does: the same load took 208 µs of CPU a message on a machine
too busy to ever idle, and 393 to 436 µs on a quiet one (a Xeon and an EPYC, so the ratio is rough).
In a profile of 12 lightly loaded nodes, a third of all samples were in the scheduler's switch and in
sending wake-ups. So the layout is about hand-overs between threads.

## Options
Only the last was built; the others were counted on paper.

| Layout | Threads woken on a forwarded message's path | Why not |
|---|---|---|
| A Tokio task for each socket, channels to the core | 17: each hop between nodes wakes a writer, a reader and a core | Nothing batches across sockets, so signatures are checked one by one, and every idle connection holds a task and its buffers. |
| One thread for all | 7 | Signature checks and writes to devices are over half of the work, and one thread can't carry them with the rest. |
| **The core owns the peers' links; a few threads own the devices' sockets** | 9 | Chosen. |

Handshakes stay on Tokio, where waiting is easy to write. A finished connection is taken apart into its
socket and its `rustls` state, and handed to a thread that runs `mio` directly. That also keeps a
reconnect storm off the threads that carry messages, and lets handshakes run at a lower priority.

A mailbox between threads knows whether its owner is asleep, and makes a system call only then. Flat
out, the nodes wake about 0.1 times a message, against 4 to 5 at 10,000 a second.

WebSocket libraries keep read and write buffers for each connection that never shrink, so only
`tungstenite`'s header codec is used, over buffers that a whole thread shares. An idle connection that
has not signed in takes 11,189 bytes of the process's memory (15,000 of them, one node).

## How many socket threads
`cargo bench -p lanternpost-server --bench flood`, three nodes sharing ten cores, one run each:

| Threads a node | p99 at 10,000/s | µs a message there | Flat out | µs a message there |
|---|---|---|---|---|
| 1 | 7.5 ms | 393 | 46,600/s | 119 |
| 2 | 5.5 ms | 410 | 65,100/s | 139 |
| 3 | 5.3 ms | 436 | 62,800/s | 150 |

The default went from a third of the CPUs to a quarter, which is two here.

## Bugs that this layout had
- **Handshakes did not count against the open files.** Devices had a budget; connections that had not
  yet spoken had only a limit of their own. A model review opened 4,200 silent sockets to each node
  under a limit of 4,096 files, and all three nodes stopped at their next flush. One budget now covers
  every accepted socket.
- **The first fix for silent sockets did nothing.** It waited for the socket to be readable, and Tokio
  takes a freshly accepted socket for readable until told otherwise. The test caught it; it now peeks.
- **A panic hook that ended the process** would have pre-empted the log's own handling of a damaged
  file, which catches a panic. Only a thread that dies now ends it.
- **Connected devices never learnt new addresses.** They got the list at sign-in only. The test that
  grows a cluster and then retires its founders left six devices dialling three dead ports.
