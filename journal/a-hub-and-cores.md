# A hub and cores

One thread did 47% of a node's work, and every call passed between it and a thread for sockets twice. [The split of the node's state](splitting-the-node.md)
ended with a design for cores, and a list of what stood in its way. This is what was built, and where it differs.

## The shape

| Option | Why it was or was not built |
|---|---|
| Each core is a gateway of its own, as peers see it | Order would hold trivially. But each would follow every shard and ask for its own rounds, and a message for several cores would cross a link several times. |
| A mesh, in which any core writes to any other | It was the first design. Presence, markers and fences each need a rule of their own, and buffers need numbers. |
| **A star: cores talk only to a hub, by one queue each way** | **Built.** A tree of ordered queues delivers causes before effects, so the three rules of a link's order hold with no further work. |

Only the star was built. The hub has the links, and does once for the node what peers must see once: presence, following, summaries and rounds. No message between nodes changed.

- **A core encodes its own messages,** and the hub appends the bytes to the link. Bytes that were meant for an earlier link are dropped.
- **The view is a snapshot.** The hub publishes it before it posts mail, and a core reads it after taking mail. Otherwise a removal could wait for a backup's marker that had already passed.
- **A core runs the agreed time on by its own clocks.** After a step or a freeze it dates nothing until the hub has seen that too. It takes no call if the hub has been still for 200 ms, so no pong hides a stuck hub.
- **A connection moves to its account's core at sign-in.** Rates, quotas and the limit on a key's connections then need no sharing. The calls behind the sign-in move with it, or a guest's rate would refuse them.
- **Bounds on load are not divided.** With an eighth of the window, one bot's burst would be refused by an idle node. Each core adds its load to a common sum once a turn, and judges by that.
  Returning devices' places are divided, and a core borrows those that others leave free. Our first version gave each core a whole set, which a story about a long line caught.
- **A core has no timer.** The hub mails it each sweep. So idle cores cost next to nothing, and the count of sweeps shows the hub a core that is stuck.

## Threads are not cores

The first design pinned a thread to each core. That would have made light load dearer, since a hand-over to a sleeping thread costs 20 to 36 µs. A core is a value instead, with its
sockets in a poll of its own, and a thread waits for that poll within its own. So moving a core costs two system calls, however many sockets it has.

The hub's thread runs every core within the hub's turn, until it works for 80% of 50 ms. Then the cores go to one other thread, and that number doubles whenever one of those is as busy.
It halves once the rest would have been under 60% for half a second. Waiting for a processor counts as work, so a starved hub sheds its devices to threads of lower priority.

The simulator runs the same values. With `Setup::threads`, each core runs before, within or after the hub's turn in a seeded order, and any of them stalls for up to 40 ms.
