# Crowds and the peak, measured

These are runs of `scripts/measure.py`, in plain release builds, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Its host had other tenants. Times are in ms.
A *worst* figure is the p99 of a phase's worst 10 s, and then its p99.9. Every run had a valid lag and no violation, unless it says otherwise.

## Single runs on the way

Each is one run, on a machine of its own, with the lab's copy of the node's code. So they show only large changes.

| Row `gateways`, with 38,247 devices online | `6058d785`, before any work on speed | `2c95c4c4`, with standbys that take over, and a cheaper apply |
|---|---|---|
| Calm: p50; p99 | 2.0; 7.7 | 1.8; 5.7 |
| Calm: the six nodes' cores | 2.09 | 1.73 |
| A node dies: worst | 1,018; 1,807 | 115; 228 |
| Another dies, 10 s after the first has returned | 994; 1,445 | 265; 396 |
| A third freezes | 4,728; 5,425 | 221; 401 |
| Four fifths return at once: worst | 10,488; 11,197 | 10,489; 11,272 |
| Those returns until current: p50; p99 | 5,136; 12,440 | 5,630; 13,919 |

In the first freeze, the peers logged the silence with a limit of 300 ms, so finding it was not what took 4.7 s.

At `6058d785`, the whole peak with no fault had a p50 of 79 and a p99 of 556, with 13.7 cores of nodes and 10.4 of generators. With its faults, a few commits earlier, it was still draining when we stopped it after 220 s.

**Our first try at 250,000 devices through fronts collapsed in setup,** at `2c95c4c4`. Three nodes, 40 fronts and 39 generators shared all cores, and the lab connected devices as fast as they became current.
The machine stayed full for 350 s, the nodes logged 48 times that a peer had gone silent, and the devices never all became current. We then gave the nodes cores of their own, and limited setup to 3,000 arrivals a second.
That hides a real fault: a crowd that starves its nodes can keep them starved.
