# Model review of a node's threads

A model that had written none of it read [the hub and its cores](../decisions/a-hub-and-cores.md), [the spread shards](../decisions/spreading-the-shards.md), the row cache, the paced syncs of tables, and the turns of a backup's copies, at `efa6b5e8`.
Its runs on real processes are with [the promise checks](promise-checks.md#with-a-nodes-threads-forced-on).

## What was wrong

**A core could answer before a woken node had looked for a restore.** The hub asks whether it must end before it takes any output. But it posted its cores' mail within its turn, and a core on another thread polls every 5 ms while it holds calls.
So a node that was frozen with a peer's acknowledgement in its socket could say "saved" after a restore had lost that message. The reader first thought this harmless, since the call was older than the freeze; the author did not.
It was found by reading, and never seen in a run. Since `72eef7fb`, mail is posted only as outputs are taken.

**Three stories had been loosened** [when cores changed their draws](replaced-tests.md#after-a-node-got-cores).

| Test | What it had come to allow | Now |
|---|---|---|
| `fill`, in `limits.rs` | Any number of unconfirmed sends, even with no fault, and they counted towards lower bounds. | It allows one, only beside a leader that is at least 250 ms late, and only against the upper bound. Two of 36 stories have one. |
| `standbys_return_to_a_zone_that_is_back` | Up to 10 s for what had to hold at 8 s, which also lengthened the fault. | The fault lasts 8 s again. Within them, all devices must at one instant have two links, and none to a frozen node. |
| `a_thief_who_writes_flat_out_cannot_hold_off_a_recovery` | Up to 2 s between any two refusals, as if that were a lull. | Only refusals for the rate count. It is still looser than the original by that one documented lull, which 11 of 12 seeds meet. |

The second story had not met one device between two nodes, as its author thought. In each of six seeds, 7 to 22 devices lack a link together, from just after 8 s until about 9.5 s. The old check stood at the edge of that wave. We did not look for the wave in older code.

The other changed tests are as strict, or follow a stated change of design, and no seed was changed. Those on clocks and on long lines of devices had another reader.
Two unit tests changed without a line in the list: that of the pace now expects a beat for sparse work, and that of `can_cover` went with its function.

## What was looked for, and not found

| Question | Why not |
|---|---|
| Can a core miss a removal? | A change goes to the core of each account that it names. A connection loses its user before it changes cores, so a refused sign-in strands none on the wrong core. |
| Can a summary that is ahead of a core's mail hide news? | A newer summary has every touch of the older one. A round is answered only once every share has given its part, behind its feed. |
| Can a share count a write as durable early? | It learns the write's number under the lock under which the hub begins that write. |
| Can a cached row outlive its value? | Each write and each undoing drops its key, and a read that misses or fails keeps nothing. The cache belongs to one `Kv`, so a replica that is opened afresh has none. Values are copies, and hold no block in memory. |
| Does a panic leave a node looking alive? | A panic of the hub, a core or a share's thread ends the process. |
| Does a stuck thread? | A stuck core fails the health check after 5 s, and ends the node after 15 s. A stuck hub, or a share that is stuck in its turn, silences the node to peers and to pings. |

## What is not covered

- No thread was really stuck or made to panic. Those two answers come from reading.
- No switch puts cores on their own threads, so tests on real processes do that only when the machine is busy. These runs used a patch.
- The replica's own simulator, which has most of the copies and repairs, runs with no row cache. The whole system's has one of 32 KiB.
