# A slow node: demote it, or go round it

## The problem
In 0.2.0 one slow node of 24 held everyone's p99 at 7 to over 30 times the calm figure, and no leader moved. A peer was given up only after
300 ms of silence, and a disk only after a write of a second. Everything under those limits was served at the slow node's pace.

## Options
- **Demote it** (`3663d9d`, `5e195cd`). Peers time the node and vote. Leaders and devices leave.
- **Go round it** (`742a056`). A leader applies what its followers have committed, and commands no longer queue behind its write.
- **Hedge sends and pushes over a second path** (`5587e2e`, removed in `ff9e78a`). [It lost](#hedging).

The simulator's sweep (`crates/sim/tests/cluster/slow_nodes.rs`) has 12 nodes, 120 devices and 333 sends a second, and each fault lasts 12 s. Each cell is
the p99 from 2 s after the fault begins, and the slowest message, in ms, from one seed. Calm is 12.

| Fault | Neither | Leaders leave | Go round | Both, and devices leave |
|---|---|---|---|---|
| Disk +10 ms | 26, 29 | 25, 29 | 13, 18 | 13, 18 |
| Disk +20 ms | 45, 50 | 13, 50 | 13, 15 | 13, 18 |
| Disk +900 ms | 1,683, 1,802 | 13, 1,432 | 13, 18 | 13, 18 |
| Disk +30 s | 13, 1,033 | 13, 1,033 | 13, 18 | 13, 18 |
| Delay 4 ms | 19, 21 | 19, 21 | 19, 21 | 19, 21 |
| Delay 8 ms | 27, 29 | 19, 28 | 27, 29 | 13, 29 |
| Delay 150 ms | 311, 313 | 161, 360 | 311, 313 | 13, 686 |
| Delay 1 s | 2,009, 4,868 | 2,007, 4,395 | 173, 313 | 13, 297 |
| Loss 5% | 20, 220 | 20, 220 | 18, 629 | 17, 629 |
| Loss 10% | 218, 1,180 | 193, 1,180 | 288, 2,019 | **438, 2,005** |
| 1,000 kbit/s | 42, 60 | 40, 64 | 69, 164 | **52**, 94 |
| 100 kbit/s | 3,140, 6,295 | 1,575, 4,125 | 4,406, 7,876 | 13, 1,791 |
| Frozen 25 ms in 100 | 31, 36 | 31, 36 | 31, 37 | **31**, 37 |
| Frozen 40 ms in 250 | 38, 50 | 41, 51 | 39, 51 | **43**, 51 |
| Frozen 200 ms in 250 | 200, 212 | 189, 211 | 200, 210 | 13, 209 |
| Frozen 250 ms in 2 s | 164, 260 | 164, 260 | 199, 260 | **51**, 254 |

The last two columns also have a later change to how devices leave a silent node, which explains the row for a delay of 1 s.

Both were kept. Going round is all that a disk needs, has no threshold, and acts at once. It does nothing for any other fault. Demotion covers those, but
only if the devices leave too. A slow disk is still demoted, so that an operator hears of it, and so that the node doesn't lead when a follower fails.
The figures from real processes are in [the manual](../../docs/monitoring.md#slow-nodes).

## Details that mattered
- **Echo the slowest stamp.** The first version echoed the oldest and subtracted the time for which it was held. A stamp that came just before a freeze
  was held through it, so the freeze was subtracted too, and a stuttering node looked well.
- **A verdict is not `unfit`.** A damaged replica waits for unfit fellows before it is rebuilt, and would have waited for as long as a demotion lasted.
- **Followers depose.** Behind a narrow link the hand-over is itself in the queue. So are the answers: when gateways stopped waiting for them, the slowest
  message at 100 kbit/s went from 4,172 to 1,791 ms.
- **Overload is measured from the best round trip ever.** Starved nodes give one sample a window, whose spread is nil, and the first guard missed that.
- **The library applies only what it thinks is on disk.** The leader tells it that committed entries are. Trims and the cache go by what the log really
  holds, and a flush waits for the log, or a restart would find state ahead of it and lose its vote for a while.

## Hedging
A command that had no answer after 10 ms went to its leader again by way of another replica, and the answer came back that way. Each gateway also took
entries from a second replica, and leaders announced commits at once so that this one was not late. The second source never moved the gateway's
cursor, since it may not yet know who is online there.

The same sweep on `4ab61fd`, now with faults of 25 s and four reconnects a second. Leaders go round their disks in all columns.

| Fault | Neither | Hedges | Demotion | Both |
|---|---|---|---|---|
| Delay 20 ms | 51, 107 | 51, 53 | 13, 52 | 13, 70 |
| Delay 150 ms | 311, 866 | 311, 663 | 13, 388 | 13, 477 |
| Loss 2% | 13, 221 | 13, 27 | 13, 221 | 13, 27 |
| Loss 5% | 19, 489 | 14, 211 | 19, 231 | 13, 332 |
| Loss 10% | 82, 409 | 62, 619 | 18, 229 | 16, 619 |
| 1,500 kbit/s | 24, 55 | 58, 100 | 24, 55 | 33, 138 |
| 1,000 kbit/s | 62, 121 | 9,307, 10,980 | 45, 85 | 12, 284 |
| Frozen 40 ms in 250 | 40, 57 | 38, 65 | 41, 51 | 40, 54 |
| Frozen 200 ms in 250 | 197, 212 | 198, 211 | 13, 208 | 13, 209 |

Every copy of an entry starts at its leader, and every push ends at the device's gateway, so no path between nodes avoids the slow one. Hedges took a few
milliseconds off the p99 under loss. For that, nodes sent about 30% more bytes at all times, which swamped a link that was nearly full.
A hedge from the device, over its standby, would avoid a slow gateway. It was not built: both links would have to sign in and take every push.

[What the thresholds missed](finding-slow-nodes.md) has the later work on verdicts, and the misses that remain.
