# A standby that takes over

## The problem

With 6,400 devices on each one-core node, a death cost 1 to 2 s at the p99 of the worst 10 s. Leaders were back in a fraction of that. The rest was the dead node's devices, which all signed in,
asked what had changed and dialled new standbys at once, at about 1 ms each. Some 2% of them had missed a message, and those waited in line behind the others.

The budget is small. At 500 sends a second, the p99 of 10 s allows 50 slow messages, and about half of all messages touch any one of six nodes. So everything must work again within about 250 ms, elections included.

## The options

| Option | CPU of one survivor for its 1,600 devices, estimated | Verdict |
|---|---|---|
| As before | 1.6 s | |
| A cursor that advances with pushes, so that the question is cheap | 160 ms at best: a signature, a role, a read and a write each. Every role also waits for an election, since a device's node leads its account's shard. | Still grows with the idle devices. |
| Order the line by who has news | The same sign-ins | A node knows who has news only after the work that was to be saved. |
| **Sign the standby in beforehand, and push on it** | One small frame each, about 20 ms | Chosen. |

The takeover is deliberately no part of any promise. It may miss or repeat anything, and moves no cursor, so the arguments for "current" are the old ones. What it adds is a session, for which the old rules of removal hold unchanged.

## Details that were decided

- **Who goes first.** We first meant any push to end a device's rest. But most of the last moments are repeats, and a message that could be shown needs no call. So the rule is that the device has work: a command, an open call, a gap or missing facts.
- **The node paces.** A fixed random wait would leave the three devices of a small cluster offline for no reason. The node hands out times from one counter, and to few devices none.
- **A second sign-in.** A standby's first answer is old by the time that it is needed, so the device signs in again. That used to clear the session's role, and stop its pushes until the account's shard had a leader. They now go on as a doubted session's do.
- **Asking is second best.** At first a device asked for the takeover as soon as its link closed. At a kill that is a call from every device, in the worst moment. It now waits 50 to 100 ms for the node to act.
- **Where to stand by.** A standby on a random node makes each entry travel to one more node for each device. The second replica of the account's shard is shared by all its devices, and usually leads next.
  With all of them there, a busy account's devices no longer spread out when told to, which a test caught. So only the first four are sent there.
  We also had any dial prefer that replica. A crowd that left a doubted node then met in one line, and a story of distant nodes with four shards failed for five seeds of eight, against one once only standbys did so.

## In the simulator

Three nodes of half a core have 1,700 devices, and 100 messages follow the fault. These are the slowest message, and the questions of what has changed that had been asked by then.

| | Kill | Freeze |
|---|---|---|
| Before | 215 ms; 525 | 460 ms; 525 |
| Takeover, asked for at once | 180 ms; 24 | 330 ms; 24 |
| The same with no idle devices | 35 ms; 41 | 285 ms; 41 |

A later change made a device wait before it asks. Its tests hold the kill under 150 ms.

## On real processes

These are the p99 and p99.9 of the worst 10 s, in ms, with 6,400 devices on each of six one-core nodes. Each row is **one** valid run, and the second also has lanes' groundwork, the edge and cheaper sends, so it is not the takeover alone.

| | A death | A second, 10 s after the first node is back | A freeze | A storm |
|---|---|---|---|---|
| About `aa03586a` | 1,018; 1,807 | 994; 1,445 | 4,728; 5,425 | 10,488 |
| `2c95c4c4` | 115; 228 | 265; 396 | 221; 401 | 10,489 |

The goal of 500 ms at p99.9 is met, and so is that for a freeze. **The goal of 50 ms at p99 is missed.** We have not profiled what is left. The likely cause is that handshakes and sign-ins share one core with the sends,
so the first things to try are a wider gap between idle devices, and a later start for new standbys. That guess was [mostly wrong](a-death-in-milliseconds.md).

## What it costs

A standby now costs a signature and a role. An idle device is not current for seconds after a large failure, and `watch` then says `offline` although it prints messages.
